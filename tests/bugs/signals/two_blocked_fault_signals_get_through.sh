#!/bin/bash
# Status: fixed
# Ringless: It checks a program's signals, which the library handles with or without rings.
#
# A program has SIGSEGV and SIGBUS blocked, and both are sent to it with kill. On Linux they stay pending.
# Under Nearwire they get through at the next socket call: both handlers run while blocked, or, with no
# handlers, SIGBUS kills the program. LTP's sigrelse01, which holds every signal and is sent each, stalls.
#
# `control` sends only SIGBUS.
set -u
nw=${NEARWIRE:?the path of the nearwire command}
export NEARWIRE_LAB=${NEARWIRE_LAB:-faults}
control=0
[ "${1:-}" = control ] && control=1
ulimit -c 0
work=$(mktemp -d) && chmod 755 "$work" && cd "$work" || exit 2
"$nw" lab up --hosts 1 --vms 1 >/dev/null || { rm -rf "$work"; exit 2; }
trap '"$nw" lab down; cd /; rm -rf "$work"' EXIT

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
run() { timeout -s KILL 10 "$nw" lab exec "$@" 2>&1 | tr '\n' ' '; echo "(exit status ${PIPESTATUS[0]})"; }
result=0
for action in handlers default; do
  expected=$(run --plain vm0 -- ./blocked $action 2>/dev/null) came=$(run vm0 -- ./blocked $action 2>/dev/null)
  printf '%s\n  expected (plain): %s\n  under Nearwire:   %s\n' $action "$expected" "$came"
  [ "$came" = "$expected" ] || result=11
done
exit $result
