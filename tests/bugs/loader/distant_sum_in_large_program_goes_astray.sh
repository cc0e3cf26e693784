#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: read 4
#
# As distant_sum_lands_in_moved_bytes, 20 MB and more into the program's code. The routine has one instruction that
# can hold the whole jump, or only short ones.
#
# `control` has no code before the routine.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >jumper.c <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/socket.h>
extern char reader[];
asm(".text; .fill " FILL ", 1, 0xc3; reader: .cfi_startproc; nop\n" START "\n"
    "mov %edi, %edi; mov %edx, %edx; mov %edi, %edi; syscall; " END "; ret; .cfi_endproc");
static volatile long distance;
static char *volatile place;
static __attribute__((noipa)) void aim(char *routine) { place = routine + distance; }
int main(void) {
  char byte;
  long total = 0;
  socket(AF_INET, SOCK_STREAM, 0);
  for (distance = 6; distance <= 12; distance += 2)
    aim(reader), total += ((long (*)(int, ...))place)(open("/dev/zero", O_RDONLY), &byte, 1L);
  printf("read %ld\n", total);
}
END
try() { # the megabytes before the routine, its first five bytes, and what follows its call
  gcc -w -no-pie -DFILL="\"$((control ? 0 : $1 << 20))\"" -DSTART="\"$2\"" -DEND="\"$3\"" jumper.c -o jumper || exit 2
  compare ./jumper
}
# shellcheck disable=SC2016
{
  try 20 'mov $0, %eax' ''
  try 20 'xor %eax, %eax; mov %rsi, %rsi' ''
  try 40 'xor %eax, %eax; mov %rsi, %rsi' 'mov %rax, %rax'
  try 120 'xor %eax, %eax; mov %rsi, %rsi' 'cltq'
}
exit $result
