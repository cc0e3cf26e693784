#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: [0-9]+ threads locked|locked [0-9]+ threads
#
# An unprivileged program with 40 small threads locks its memory, well within the usual limit of 8 MiB. Each
# thread's spare stack of 128 KiB counts against that limit too. So mlockall gives ENOMEM if it comes after the
# threads, and pthread_create fails if it comes before them.
#
# `control` starts 4 threads.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >locks.c <<'END'
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
void *idle(void *unused) { for (;;) pause(); }
void lock(void) { printf(mlockall(MCL_CURRENT | MCL_FUTURE) ? "mlockall: %m\n" : "locked\n"); }
int main(int count, char **arguments) {
  int locks_first = !strcmp(arguments[1], "first"), started = 0;
  if (setuid(65534)) return 2;
  if (locks_first) lock();
  pthread_attr_t small;
  pthread_attr_init(&small);
  pthread_attr_setstacksize(&small, 65536);
  for (pthread_t thread; started < atoi(arguments[2]) && !pthread_create(&thread, &small, idle, 0);) ++started;
  printf("%d threads\n", started);
  if (!locks_first) lock();
}
END
gcc -w -pthread locks.c -o locks && ulimit -l 8192 || exit 2
threads=$([ $control = 1 ] && echo 4 || echo 40)
compare ./locks first "$threads"
compare ./locks last "$threads"
exit $result
