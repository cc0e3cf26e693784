#!/bin/bash
# Status: fixed
# Needs: debian-kernel, backstop
#
# A uprobe is set in the middle of a function, on the instruction that gives a `syscall` its number. Nearwire's jump
# lies there. On Linux 6.1 it is no longer taken, so the read skips the ring's bytes and reports a clean end of file.
# On 7.3 the probe is never hit, which this script shows as an error.
#
# `control` probes the function's first instruction.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <linux/perf_event.h>
#include <sys/syscall.h>
#include "tail.h"
extern char __executable_start[];
ssize_t take(int, void *, size_t);
asm(".text; take: mov %rdx, %rdx; mov $0, %eax; syscall; ret");
int counter;
ssize_t take_and_count(int s, void *bytes, size_t size) {
  long got = take(s, bytes, size), hits = 0;
  read(counter, &hits, sizeof hits);
  return hits != 0 ? got : -1;
}
int main(int count, char **arguments) {
  int s = warm_connection();
  struct perf_event_attr event = {.size = sizeof event, .config1 = (long)arguments[0]};
  event.config2 = (char *)take - __executable_start + atoi(arguments[1]);
  if (fscanf(fopen("/sys/bus/event_source/devices/uprobe/type", "r"), "%u", &event.type) != 1) return 2;
  counter = syscall(SYS_perf_event_open, &event, 0, -1, -1, 0);
  if (counter < 0) return 2;
  read_tail_and_exit(s, take_and_count);
}
END
gcc -w client.c -o client || exit 2
compare_tails "$work/client" $((control ? 0 : 3))
need_call_turned_back
exit $result
