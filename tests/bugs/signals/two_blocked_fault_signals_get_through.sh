#!/bin/bash
# Status: fixed
# Prints: 0 handlers ran
# Ringless: It checks a program's signals, which the library handles with or without rings.
#
# A program has SIGSEGV and SIGBUS blocked, and both are sent to it with kill. On Linux they stay pending.
# Under Nearwire they get through at the next socket call: both handlers run while blocked, or, with no
# handlers, SIGBUS kills the program. LTP's sigrelse01, which holds every signal and is sent each, stalls.
#
# `control` sends only SIGBUS.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >blocked.c <<'END'
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>
static volatile int runs;
static void count_run(int signal) { runs++; }
int main(int count, char **words) {
  struct pollfd entry = {socket(AF_INET, SOCK_STREAM, 0), POLLIN};
  sigset_t both;
  sigemptyset(&both), sigaddset(&both, SIGSEGV), sigaddset(&both, SIGBUS);
  if (words[1][0] == 'h') signal(SIGSEGV, count_run), signal(SIGBUS, count_run);
  sigprocmask(SIG_BLOCK, &both, 0);
  kill(getpid(), SIGBUS);
  if (!CONTROL) kill(getpid(), SIGSEGV);
  poll(&entry, 1, 0);
  printf("%d handlers ran\n", runs);
}
END
gcc -DCONTROL=$control blocked.c -o blocked || exit 2
for action in handlers default; do compare ./blocked $action; done
exit $result
