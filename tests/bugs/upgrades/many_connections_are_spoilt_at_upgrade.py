#!/usr/bin/python3
# Status: fixed
"""A vfork child copies its connections for the next program, and then lowers its soft limit on descriptors below their
numbers, as Go does. Each connection with unread ring bytes is then lost. `control` leaves the limit alone.
"""

from rig.pair import CONTROL, End, connect, load_library, need_ring_bytes, run

SOURCE = r"""
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
int spawn(int socket, int lowers_limit) {
  struct rlimit limit;
  int status, child = vfork();
  if (child == 0) {
    dup2(socket, 0), dup2(2, socket), getrlimit(RLIMIT_NOFILE, &limit);
    if (lowers_limit) limit.rlim_cur = socket, setrlimit(RLIMIT_NOFILE, &limit);
    execle("/bin/sh", "sh", "-c", "test \"$(timeout 5 head -c6)\" = unread", NULL, (char*[]){NULL});
  }
  return waitpid(child, &status, 0), status;
}
"""


def main():
    parent, peer = End("vm0"), End("vm1")
    load_library(parent, SOURCE)
    parent("others = [socket.socket() for _ in range(50)]\n0")
    connect(parent, peer)
    peer("c.send(b'unread')")
    need_ring_bytes(parent)
    print("the next program ended with", status := parent(f"library.spawn(c.fileno(), {not CONTROL})"))
    return status != 0


run(main)
