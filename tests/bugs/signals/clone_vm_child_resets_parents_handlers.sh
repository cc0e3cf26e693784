#!/bin/bash
# Status: fixed
# Ringless: It checks a program's signals, which the library handles with or without rings.
# Prints: stopped cleanly
#
# A static program starts a helper with clone(CLONE_VM | SIGCHLD). The helper resets its own signal handlers
# and executes something, as spawn routines do. At the parent's next SIGTERM its handler does not run: it
# spins for ever at 100% of a core, and only SIGKILL ends it.
#
# `control` adds CLONE_VFORK.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >parent.c <<'END'
#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
static volatile sig_atomic_t stopping;
static void on_term(int signal) { stopping = 1; }
static int helper(void *unused) {
  signal(SIGTERM, SIG_DFL);
  execl("/bin/true", "true", NULL);
  _exit(127);
}
int main(void) {
  static char stack[256 << 10] __attribute__((aligned(16)));
  signal(SIGTERM, on_term);
  waitpid(clone(helper, stack + sizeof stack, CLONE_VM | SIGCHLD | (CONTROL ? CLONE_VFORK : 0), 0), 0, 0);
  kill(getpid(), SIGTERM);
  while (!stopping) usleep(1000);
  puts("stopped cleanly");
}
END
gcc -static -DCONTROL=$control parent.c -o parent || exit 2
compare ./parent
exit $result
