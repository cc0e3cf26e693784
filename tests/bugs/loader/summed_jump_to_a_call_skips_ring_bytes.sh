#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# Hand-written assembly adds to an address of its own, and jumps there: straight to a `syscall`, past the jump that
# redirects it. Its read skips the ring's bytes, and reports a clean end of file. The function has no unwind table, or
# counts from its own first byte.
#
# `control` enters by the function's usual way.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
ssize_t take(int, void *, size_t);
int main(void) { read_tail_and_exit(warm_connection(), take); }
END
try() { # the compiler's option, what puts the address of label 2 in r8, and what stands around the function
  cat >take.s <<END
  .globl take
take:
0:${3:+.cfi_startproc}
  xor %eax, %eax
  $2
  $([ $control = 1 ] || echo 'jmp *%r8')
  mov \$0, %eax
2:syscall
  ret
  ${3:+.cfi_endproc}
  .section .note.GNU-stack
END
  echo "$2"
  gcc -w "$1" client.c take.s -o client || exit 2
  compare_tails ./client
}
# shellcheck disable=SC2016
{
  try -pie 'lea 0b(%rip), %r8; add $2f - 0b, %r8'
  try -pie 'lea 0b(%rip), %r8; add $2f - 0b, %r8' unwind
  try -pie 'call 1f; 1: pop %r9; lea 2f - 1b(%r9), %r8'
  try -static 'mov $2f - 0b, %r8d; add $0b, %r8'
  try -no-pie 'mov $2f, %r8d'
}
exit $result
