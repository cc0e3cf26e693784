#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
"""A launcher vouches for its own filter, and starts a program whose standard error is a socket. The installation is
deleted after its look at the library, so the linker complains there. The launcher is static, or uses `system` or
`posix_spawn`. Its filter holds the `execve` back meanwhile.

Control: nothing is deleted.
"""

import fcntl
import shutil
import socket
import struct
import subprocess

from rig.namespaces import CONTROL, NEARWIRE, install, main

RECEIVE, SEND, CONTINUE = 0xC0502100, 0xC0182101, 1
LAUNCHER = r"""
#include <spawn.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
extern char** environ;
int main(int count, char** words) {
  struct { short code; char yes, no; unsigned value; } rules[] =
      {{0x20}, {0x15, 0, 1, SYS_execve}, {6, 0, 0, 0x7fc00000 /* notify */}, {6, 0, 0, 0x7fff0000 /* allow */}};
  struct { short count; void* rules; } filter = {4, rules};
  struct { struct cmsghdr head; int file; } rights = {{.cmsg_len = CMSG_LEN(4), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
  rights.file = syscall(SYS_seccomp, 1, 8 /* a new listener */, &filter);
  sendmsg(0, &(struct msghdr){.msg_iov = &(struct iovec){"x", 1}, 1, .msg_control = &rights, sizeof rights}, 0);
  setenv("NEARWIRE_SECCOMP_TRIAL", "yes", 1);
  char* command[] = {"/bin/sh", "-c", "echo hello >&2", 0};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions), posix_spawn_file_actions_addclose(&actions, 1);
  posix_spawn_file_actions_adddup2(&actions, 0, 1), posix_spawn_file_actions_adddup2(&actions, 1, 2);
  if (*words[1] == 'p') return posix_spawn(&count, *command, &actions, 0, command, environ), wait(0) < 0;
  dup2(0, 2);
  return *words[1] == 's' ? system(command[2]) : execv(*command, command);
}
"""
WAYS = ("cc -static", "execv"), ("cc", "system"), ("cc", "posix_spawn"), ("musl-gcc", "posix_spawn")


def said_after_deletion(folder, compiler, way):
    subprocess.run([*compiler.split(), "-w", "-xc", "-", "-o", folder / "launcher"], input=LAUNCHER, text=True, check=True)
    ours, theirs = socket.socketpair()
    with ours, subprocess.Popen([install(NEARWIRE, folder / "usr"), "run", "--", folder / "launcher", way], stdin=theirs):
        theirs.close()
        [listener] = socket.recv_fds(ours, 1, 1)[1]
        call = fcntl.ioctl(listener, RECEIVE, bytes(80))
        if not CONTROL:
            shutil.rmtree(folder / "usr")
        fcntl.ioctl(listener, SEND, call[:8] + struct.pack("qiI", 0, 0, CONTINUE))
        return ours.makefile().read()


def case(rig):
    came = [said_after_deletion(rig.folder, *way) for way in WAYS]
    print(f"expected: 'hello' each time\ncame:     {came}")
    return came == ["hello\n"] * len(WAYS)


main(case)
