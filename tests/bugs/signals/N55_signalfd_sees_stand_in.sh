#!/bin/bash
# Status: open
# Fault: If a handler takes one of several queued real-time signals during `ppoll`, a signalfd gives the others out of order.
# Harm: results
# Rank: 96
# Why: A signalfd is read without the guest.
# Prints: handler 1 read 2 read 3 1000 bytes, then a clean EOF
#
# Three real-time signals wait for a thread. It lets one in during a ppoll on a connection, and reads the others from a
# signalfd. They should be the second and the third. The guest has queued the first again, behind them.
#
# `control` polls no connection.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <sys/signalfd.h>
#include "tail.h"
void show(int number, siginfo_t *info, void *context) { dprintf(1, "handler %d\n", info->si_int); }
int main(void) {
  int s = connect_to_peer();
  char byte = 0;
  for (int i = 0; i < 2999; ++i) i % 300 || usleep(100000), write(s, &byte, 1), read(s, &byte, 1);
  sigset_t one, none;
  sigemptyset(&none), sigemptyset(&one), sigaddset(&one, SIGRTMIN), sigprocmask(SIG_BLOCK, &one, 0);
  sigaction(SIGRTMIN, &(struct sigaction){.sa_sigaction = show, .sa_flags = SA_SIGINFO}, 0);
  for (int value = 1; value <= 3; ++value) pthread_sigqueue(pthread_self(), SIGRTMIN, (union sigval){value});
  ppoll(&(struct pollfd){s, POLLIN}, !CONTROL, 0, &none);
  struct signalfd_siginfo info;
  for (int queue = signalfd(-1, &one, SFD_NONBLOCK); read(queue, &info, sizeof info) > 0;) dprintf(1, "read %d\n", info.ssi_int);
  write(s, &byte, 1), read(s, &byte, 1);
  read_tail_and_exit(s, read);
}
END
gcc -w -pthread -D_GNU_SOURCE -DCONTROL=$control client.c -o client || exit 2
compare ./client
exit $result
