#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A program calls a constant that its linker has put in the executable segment. The `syscall` there gets its number in a
# way that the search did not know, and reads past the ring's bytes.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
extern const char routine[];
const void *volatile stored = STORED;
int main(void) { read_tail_and_exit(warm_connection(), CONTROL ? read : NAMED); }
END
try() { # what sets the number, the two uses of the routine's address, and the compiler's options
  printf '%s\n' ".section .rodata; .globl routine; zero: .fill 100; routine: $1; syscall; ret" \
    '.section .note.GNU-stack' >routine.s
  echo "$*"
  gcc -w -DCONTROL=$control "-DSTORED=$2" "-DNAMED=$3" "${@:4}" -Wl,-z,noseparate-code client.c routine.s -o client || exit 2
  compare_tails ./client
}
# shellcheck disable=SC2016
{
  try 'push $0; pop %rax' 0 routine -pie
  try 'mov zero(%rip), %eax' routine stored -pie
  try 'sub %eax, %eax' 0 routine -fno-pie -static
  try 'and $0, %eax; jmp 1f; .fill 100; 1:' 0 routine -pie
  try 'xor %ecx, %ecx; xchg %ecx, %eax' 0 routine -pie
}
exit $result
