#!/bin/bash
# Status: open
# Fault: Near `ulimit -v`, a program runs out of address space sooner.
# Harm: results
# Rank: 66
# Why: The library and each thread's spare stack take address space, and a stack grows with no call.
#
# A program with a connection on rings runs under a `ulimit -v` that leaves it 256 KiB to spare on plain TCP, and dies
# as its stack grows.
#
# `control` leaves it 4 MiB.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
int grow(int pages) { volatile char page[4096]; return page[0] = pages ? grow(pages - 1) : 0; }
int main(int count, char **arguments) {
  int s = warm_connection();
  grow(1500);
  if (count == 1) read_tail_and_exit(s, read);
  fscanf(fopen("/proc/self/statm", "r"), "%d", &count);
  printf("%d\n", count);
  while (read(s, &count, 1) > 0) {}
}
END
gcc -w client.c -o client && ulimit -s 8192 || exit 2
pages=$("$nw" lab exec --plain vm1 -- ./client size) || exit 2
compare_tails prlimit --as=$((pages * 4096 + (control ? 4096 : 256) * 1024)) ./client
exit $result
