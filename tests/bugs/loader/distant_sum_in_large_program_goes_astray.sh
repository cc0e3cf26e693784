#!/bin/bash
# Status: open
# Fault: In a program of over 2 MB that is not position-independent, a jump that distant code computes to one of the last instructions before a `syscall` can crash, or change the call's arguments.
# Harm: bytes
# Rank: 97
# Why: Such a program leaves too little space below it for a jump whose every byte is a trap.
# Prints: read 1
#
# As distant_sum_lands_in_moved_bytes, 20 MB into the program's code.
#
# `control` has no code before the routine.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >jumper.c <<END
#include <fcntl.h>
#include <stdio.h>
#include <sys/socket.h>
extern char reader[];
asm(".text; .fill $((control ? 0 : 20 << 20)), 1, 0xc3; reader: .cfi_startproc; nop; mov \$0, %eax\n"
    "mov %edi, %edi; mov %edx, %edx; mov %edi, %edi; syscall; ret; .cfi_endproc");
static volatile long distance = 10;
static char *volatile place;
static __attribute__((noipa)) void aim(char *routine) { place = routine + distance; }
int main(void) {
  char byte;
  socket(AF_INET, SOCK_STREAM, 0), aim(reader);
  printf("read %ld\n", ((long (*)(int, ...))place)(open("/dev/zero", O_RDONLY), &byte, 1L));
}
END
gcc -w -no-pie jumper.c -o jumper || exit 2
compare ./jumper
[[ $expected == "read 1 "* ]] || exit 2
exit $result
