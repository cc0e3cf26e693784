#!/usr/bin/python3
# Status: fixed
"""A process that is forked by the child of a vfork dies of SIGSEGV if it executes a program with a ring
socket open.

A server starts a detached helper by the double fork whose first step is a vfork: vfork, fork, exec. The
grandchild is killed by SIGSEGV in execve, the helper never runs, and the peer gets ECONNRESET. The control
makes the first step with fork.
"""

import socket
import subprocess
import tempfile

from rig.roles import (
    CONTROL,
    NW,
    PLAIN,
    address,
    children,
    connected,
    expect,
    hear,
    read_to_end,
    run,
    start,
    tell,
    verdict,
)


SOURCE = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
  setvbuf(stdout, 0, _IONBF, 0);
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // only to learn the grandchild's fate
  int listener = socket(AF_INET, SOCK_STREAM, 0), one = 1, status;
  struct sockaddr_in address = {AF_INET, htons(7000)};
  bind(listener, (void*)&address, sizeof address), listen(listener, 1), puts("listening");
  int s = accept(listener, 0, 0);
  setsockopt(s, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
  for (char byte, round = 0; round < 60; round++) read(s, &byte, 1), write(s, &byte, 1);
  getchar();
  pid_t child = strcmp(words[1], "vfork") == 0 ? vfork() : fork();
  if (child == 0) {
    if (fork() == 0) dup2(s, 0), execl("/usr/bin/wc", "wc", "-c", NULL);
    _exit(0);
  }
  waitpid(child, 0, 0), close(s), wait(&status);
  if (WIFSIGNALED(status)) printf("the grandchild died of signal %d\n", WTERMSIG(status));
}
"""


def client(host):
    s = connected(host)
    s.sendall(b"A" * 1000)
    s.shutdown(socket.SHUT_WR)
    print("sent")
    print("read", read_to_end(s.fileno()))


def case():
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["cc", "-w", "-xc", "-", "-o", f"{folder}/server"], input=SOURCE.encode(), check=True)
        command = [
            NW,
            "lab",
            "exec",
            *["--plain"] * PLAIN,
            "vm0",
            "--",
            f"{folder}/server",
            "fork" if CONTROL else "vfork",
        ]
        children.append(
            server := subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, cwd=folder
            )
        )
        expect(server, "listening")
        expect(peer := start(1, client, address(0)), "sent")
        tell(server)
        return verdict(
            "1000; the peer read nothing, then EOF", f"{hear(server)}; the peer read {expect(peer, 'read')}"
        )


run(case)
