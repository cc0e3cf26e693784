#!/bin/bash
# Status: fixed
#
# A program calls a constant in its executable segment by an address that it computes, so that its file shows no way
# there. The `syscall` in it reads past the ring's bytes. It lies on a page with code, or far from any.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
extern const char table[];
volatile long distance = DISTANCE;
int main(void) { read_tail_and_exit(warm_connection(), CONTROL ? (void *)read : table + distance); }
END
for distance in 100 20000; do
  printf '%s\n' ".section .rodata; .globl table; table: .fill $distance; push \$0; pop %rax; syscall; ret" \
    '.section .note.GNU-stack' >table.s
  for kind in -pie -static; do
    gcc -w -DCONTROL=$control -DDISTANCE=$distance $kind -Wl,-z,noseparate-code client.c table.s -o client || exit 2
    compare_tails ./client $kind $distance
    compare_tails ./client by its saved list
  done
done
exit $result
