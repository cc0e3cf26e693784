#!/bin/bash
# Status: fixed
# Ringless: It checks a program's signals, which the library handles with or without rings.
# Prints: \(exit status 139\)
#
# A SIGSEGV or SIGBUS that carries a kernel's si_code, but does not come from an instruction that will run
# again, is swallowed, where it would kill the program. Crash handlers send just that: they restore SIG_DFL
# and queue the fault's own siginfo again with rt_tgsigqueueinfo, so that the core file shows the true
# cause. Here the program lives on past that call, and ends with an ordinary exit status, no signal and no
# core.
#
# `control` raises the signal again with raise().
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >crash.c <<'END'
#define _GNU_SOURCE
#include <signal.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
static void on_crash(int number, siginfo_t *info, void *context) {
  signal(number, SIG_DFL);
  CONTROL ? raise(number) : syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), number, info);
  write(1, "still alive\n", 12);
  _exit(77);
}
int main(void) {
  socket(AF_INET, SOCK_STREAM, 0);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_crash, .sa_flags = SA_SIGINFO | SA_NODEFER}, 0);
  *(volatile int *)0 = 1;
}
END
gcc -w -DCONTROL=$control crash.c -o crash || exit 2
compare ./crash
exit $result
