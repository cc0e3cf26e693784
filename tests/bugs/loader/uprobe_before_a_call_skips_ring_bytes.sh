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

# The library passes for a libc by its `rt_sigaction`. In the program itself the `syscall` moves, and needs no backstop.
cat >take.s <<'END'
  .globl take; .type take, @function
take: mov %rdx, %rdx; mov $0, %eax; syscall; ret
  nop; mov $13, %eax; syscall; ret
  .section .note.GNU-stack
END
cat >client.c <<'END'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/perf_event.h>
#include <sys/syscall.h>
#include "tail.h"
ssize_t take(int, void *, size_t);
int counter;
ssize_t take_and_count(int s, void *bytes, size_t size) {
  long got = take(s, bytes, size), hits = 0;
  read(counter, &hits, sizeof hits);
  return hits != 0 ? got : -1;
}
int main(int count, char **arguments) {
  int s = warm_connection();
  Dl_info library;
  dladdr(take, &library);
  struct perf_event_attr event = {.size = sizeof event, .config1 = (long)library.dli_fname};
  event.config2 = (char *)take - (char *)library.dli_fbase + atoi(arguments[1]);
  if (fscanf(fopen("/sys/bus/event_source/devices/uprobe/type", "r"), "%u", &event.type) != 1) return 2;
  counter = syscall(SYS_perf_event_open, &event, 0, -1, -1, 0);
  if (counter < 0) return 2;
  read_tail_and_exit(s, take_and_count);
}
END
gcc -shared take.s -o take.so && gcc -w client.c "$work/take.so" -o client || exit 2
compare_tails "$work/client" $((control ? 0 : 3))
need_call_turned_back
gcc -w client.c take.s -o own || exit 2
compare_tails "$work/own" $((control ? 0 : 3))
exit $result
