#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what the library does to a process and its children, with or without rings.
"""If one thread forks while another is in posix_spawn, system or popen, a thread that the child starts can
die of SIGSEGV.

One thread spawns /bin/true again and again. The main thread forks 300 children, each of which starts a
thread that calls system("true"). Without Nearwire all end with 0. Under it a part of them is killed by
SIGSEGV. No socket and no agent is needed. In the control the first thread only sleeps.
"""

import resource
import subprocess
import tempfile

from rig.roles import CONTROL, PLAIN, lab, run, verdict


SOURCE = r"""
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
extern char** environ;
static void* background(void* spawns) {
  for (pid_t child;;) {
    if (!spawns) sleep(1);
    else if (posix_spawn(&child, "/bin/true", 0, 0, (char*[]){"true", 0}, environ) == 0) waitpid(child, 0, 0);
  }
}
static void* work(void* unused) { return (void*)(long)system("true"); }
int main(int count, char** words) {
  pthread_t thread;
  int killed = 0, signal = 0, status;
  pthread_create(&thread, 0, background, strcmp(words[1], "spawn") == 0 ? words : 0);
  for (int round = 0; round < 300; round++) {
    usleep(300);
    pid_t child = fork();
    if (child == 0) pthread_create(&thread, 0, work, 0), pthread_join(thread, 0), _exit(0);
    waitpid(child, &status, 0);
    if (WIFSIGNALED(status)) killed++, signal = WTERMSIG(status);
  }
  killed ? printf("%d of 300 children were killed by signal %d\n", killed, signal) : puts("no child was killed");
}
"""


def case():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(
            ["cc", "-w", "-xc", "-", "-pthread", "-o", f"{folder}/program"], input=SOURCE.encode(), check=True
        )
        came = lab(
            "exec", *["--plain"] * PLAIN, "vm0", "--", f"{folder}/program", "sleep" if CONTROL else "spawn"
        )
    return verdict("no child was killed", came.strip())


run(case)
