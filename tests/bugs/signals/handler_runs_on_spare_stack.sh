#!/bin/bash
# Status: fixed
# Ringless: It checks a program's signals, which the library handles with or without rings.
# Prints: the handler ran on its thread's stack
#
# One thread waits in accept while another installs a seccomp filter that allows everything. The guest gives the
# program its signals back, but the first thread still sleeps on the guest's spare stack, and its next handler
# runs there. The Boehm collector (libgc1) stops threads by a signal and scans from that handler's frame, so it dies
# at its next collection. So does a handler that needs over 128 KiB, which is what this script uses.
#
# `control` installs no filter.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >server.c <<'END'
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>
char *top;
volatile int has_run, is_on_own_stack;
void handle(int number) {
  volatile char report[1 << 20];
  for (int at = sizeof report; at > 0;) report[--at] = 0;
  is_on_own_stack = (unsigned long)(top - report) < 2 * sizeof report;
  has_run = 1;
}
void *serve(void *unused) {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  listen(listener, 1);
  top = (char *)&listener;
  for (;;) accept(listener, 0, 0);
}
int main(int count, char **arguments) {
  signal(SIGUSR1, handle);
  pthread_t thread;
  pthread_create(&thread, 0, serve, 0);
  while (!top) usleep(1000);
  sleep(1);
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  struct sock_fprog filter = {1, &allow};
  if (!atoi(arguments[1]) && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 2;
  pthread_kill(thread, SIGUSR1);
  while (!has_run) usleep(1000);
  puts(is_on_own_stack ? "the handler ran on its thread's stack" : "the handler ran elsewhere");
}
END
gcc -w -pthread server.c -o server && ulimit -s 8192 || exit 2
compare ./server $control
exit $result
