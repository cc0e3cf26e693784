#!/bin/bash
# Status: open
# Fault: If a program's memory fills the space below some code with a `syscall`, a jump that distant code computes to one of the last instructions before that can crash, or change the call's arguments.
# Harm: bytes
# Rank: 98
# Why: TCP would cure it, but a program that allocates 1 GB and links libgomp would lose its rings too.
# Prints: read 1
#
# As distant_sum_lands_in_moved_bytes, with all the space below the program mapped.
#
# `control` maps nothing there.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >jumper.c <<END
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
extern char reader[];
asm(".text; reader: .cfi_startproc; nop; mov \$0, %eax\n"
    "mov %edi, %edi; mov %edx, %edx; mov %edi, %edi; syscall; ret; .cfi_endproc");
static volatile long distance = 10;
static char *volatile place;
static __attribute__((noipa)) void aim(char *routine) { place = routine + distance; }
int main(void) {
  char byte;
  if (!$control) mmap((void *)0x10000, 0x3f0000, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  socket(AF_INET, SOCK_STREAM, 0), aim(reader);
  printf("read %ld\n", ((long (*)(int, ...))place)(open("/dev/zero", O_RDONLY), &byte, 1L));
}
END
gcc -w -no-pie jumper.c -o jumper || exit 2
compare ./jumper
[[ $expected == "read 1 "* ]] || exit 2
exit $result
