#!/usr/bin/python3
# Status: fixed
"""A vfork child leaves its network namespace, and only then copies a connection for its next program, as Go's
Unshareflags does. That program gets an error. After a seccomp filter in place of the unshare, it silently misses the
unread ring bytes. `control` makes the copy first.
"""

from rig.pair import CONTROL, End, connect, load_library, need_ring_bytes, run

SOURCE = r"""
#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>
int spawn(int socket, int has_filter, int copies_first) {
  struct sock_fprog allow = {1, &(struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  int status, child = vfork();
  if (child == 0) {
    if (copies_first) dup2(socket, 0);
    if (has_filter ? prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &allow) : unshare(CLONE_NEWNET)) _exit(9);
    dup2(socket, 0);
    execle("/bin/sh", "sh", "-c", "test \"$(timeout 5 head -c6)\" = unread", NULL, (char*[]){NULL});
  }
  return waitpid(child, &status, 0), status;
}
"""


def main():
    statuses = []
    for has_filter in (False, True):
        parent, peer = End("vm0"), End("vm1")
        load_library(parent, SOURCE)
        connect(parent, peer)
        peer("c.send(b'unread')")
        need_ring_bytes(parent)
        statuses.append(parent(f"library.spawn(c.fileno(), {has_filter}, {CONTROL})"))
    print("after an unshare and after a filter, the next program ended with", statuses)
    return any(statuses)


run(main)
