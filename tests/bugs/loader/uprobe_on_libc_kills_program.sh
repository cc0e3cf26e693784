#!/bin/bash
# Status: fixed
#
# Attaching a uprobe (as bpftrace, bcc, `perf probe` and tracing agents do) to libc's read() in a running
# server kills it with SIGTRAP on Debian 12's kernel (6.1). On Linux 7.3 the server lives, but the probe is
# never hit. On plain TCP the probe counts the calls and the server goes on, on both kernels. The probe here
# is on a private copy of libc and on one process, so nothing else on the machine is touched.
#
# `control` attaches the probe to write(), whose first instruction stays in place.
set -u
nw=${NEARWIRE:?the path of the nearwire command}
export NEARWIRE_LAB=${NEARWIRE_LAB:-uprobe}
functions="read"
[ "${1:-}" = control ] && functions="write"
ulimit -c 0
[ -e /sys/bus/event_source/devices/uprobe/type ] || exit 2
work=$(mktemp -d) && chmod 755 "$work" && cd "$work" || exit 2
"$nw" lab up --hosts 1 --vms 2 >/dev/null || { rm -rf "$work"; exit 2; }
trap '"$nw" lab down; cd /; rm -rf "$work"' EXIT
peer=$("$nw" lab addr vm0)
mkdir lib && cp "$(ldd "$(command -v redis-server)" | awk '$1 == "libc.so.6" { print $3 }')" lib/ || exit 2

cat >probe.c <<'END'
// probe PID FILE OFFSET: counts the process's calls for a second.
#include <linux/perf_event.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **arguments) {
  struct perf_event_attr event = {.size = sizeof event, .config1 = (long)arguments[2], .config2 = strtol(arguments[3], 0, 16)};
  if (fscanf(fopen("/sys/bus/event_source/devices/uprobe/type", "r"), "%u", &event.type) != 1) return 2;
  int counter = syscall(SYS_perf_event_open, &event, atoi(arguments[1]), -1, -1, 0);
  if (counter < 0) return perror("perf_event_open"), 2;
  sleep(1);
  long hits = 0;
  if (read(counter, &hits, sizeof hits) != sizeof hits) return 2;
  printf("%ld\n", hits);
}
END
gcc probe.c -o probe || exit 2

port=7000
try() { # the function, then lab exec's option
  LD_LIBRARY_PATH=$work/lib "$nw" lab exec $2 vm0 -- redis-server --port $port --protected-mode no --save "" >log 2>&1 &
  local server=$! cli="timeout 40 $nw lab exec $2 vm1 -- redis-cli -h $peer -p $port"
  for _ in $(seq 50); do $cli ping >/dev/null 2>&1 && break; sleep 0.1; done
  $cli -r 1500 -i 0.001 incrbyfloat n 1 >/dev/null 2>&1 &
  local client=$!
  # The probe may take longer to attach than that client runs.
  $cli -r -1 -i 0.01 ping >/dev/null 2>&1 &
  local pinger=$!
  sleep 0.2
  local offset
  offset=$(nm -D lib/libc.so.6 | awk -v name="$1@@" 'index($3, name) == 1 { print $1 }')
  ./probe $server "$work/lib/libc.so.6" "$offset" >hits || echo no >hits
  kill $pinger
  wait $client $pinger
  local answer
  answer=$($cli get n 2>&1 | head -1)
  kill $server 2>/dev/null
  wait $server
  echo "n = $answer; the server's exit status is $?"
}
result=0
for function in $functions; do
  expected=$(port=$((port + 1)); try $function --plain 2>/dev/null); plain_hits=$(cat hits)
  came=$(port=$((port + 2)); try $function "" 2>/dev/null)
  port=$((port + 2))
  printf 'a probe on %s\n  expected (plain TCP): %s (%s hits)\n  under Nearwire:       %s (%s hits)\n' $function "$expected" "$plain_hits" "$came" "$(cat hits)"
  [[ $expected == "n = 1500;"* && $plain_hits == [1-9]* ]] || exit 2
  [[ $came == "$expected" && $(cat hits) == [1-9]* ]] || result=11
done
exit $result
