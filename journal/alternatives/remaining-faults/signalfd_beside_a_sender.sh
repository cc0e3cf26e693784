#!/bin/bash
# Status: fixed
# Prints: .*1000 bytes, then a clean EOF
#
# One thread queues numbered signals for another, which takes them by a handler and a signalfd in turn, and counts
# those that are out of order. Copy it to tests/bugs/signals to run it.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/signalfd.h>
#include "tail.h"
volatile int last, wrong; pthread_t first;
void got(int v) { wrong += v != last + 1; last = v; }
void show(int number, siginfo_t *info, void *context) { got(info->si_int); }
void *sender(void *u) { for (int v = 1; v <= 100000; ++v) { while (v - last > 8); pthread_sigqueue(first, SIGRTMIN, (union sigval){v}); } }
int main(void) {
  int s = connect_to_peer();
  char byte = 0;
  for (int i = 0; i < 2999; ++i) i % 300 || usleep(100000), write(s, &byte, 1), read(s, &byte, 1);
  sigset_t one, none;
  sigemptyset(&none), sigemptyset(&one), sigaddset(&one, SIGRTMIN), sigprocmask(SIG_BLOCK, &one, 0);
  sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = show, .sa_flags = SA_SIGINFO}, 0);
  int queue = signalfd(-1, &one, SFD_NONBLOCK);
  pthread_t t; first = pthread_self(); pthread_create(&t, 0, sender, 0);
  struct signalfd_siginfo info; int n = 0;
  while (last < 99000 && ++n < 45000) { ppoll(&(struct pollfd){s, POLLIN}, 1, &(struct timespec){0,100000}, &none); if (read(queue, &info, sizeof info) > 0) got(info.ssi_int); }
  dprintf(2, "wrong %d last %d\n", wrong, last);
  write(s, &byte, 1), read(s, &byte, 1);
  read_tail_and_exit(s, read);
}
END
gcc -w -pthread -D_GNU_SOURCE -DCONTROL=$control client.c -o client || exit 2
compare ./client
exit $result
