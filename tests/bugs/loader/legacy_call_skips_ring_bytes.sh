#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A 64-bit program reads its socket by `int $0x80`, which the search for calls did not know. That went past the ring's
# bytes, and reported a clean end of file.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
ssize_t take(int s, void *bytes, size_t size) {
  static char low[4096];
  int result = 3;
  if (CONTROL) return read(s, bytes, size);
  asm volatile("int $0x80" : "+a"(result) : "b"(s), "c"(low), "d"(size) : "r8", "r9", "r10", "r11", "memory");
  return result;
}
int main(void) { read_tail_and_exit(warm_connection(), take); }
END
for linking in -no-pie -static; do
  gcc -w -DCONTROL=$control $linking client.c -o client || exit 2
  compare_tails ./client
done
exit $result
