#!/bin/bash
# Status: open
# Fault: A program copies a routine that only sets a call's number, makes the call and returns, and leaves out the padding behind it. The copy jumps astray, and as a rule crashes.
# Harm: bytes
# Rank: 98
# Why: The jump ends in that padding, and TCP for such a routine would take the rings of every dynamic program.
# Prints: read 1
#
# The routine's first instruction stays for uprobes, so the jump covers the `syscall`, the `ret` and two bytes more.
#
# `control` copies the padding too.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >copier.c <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
extern char reader[];
asm(".text; .balign 4096; reader: mov $0, %eax; syscall; ret; nopl 0x100(%rax, %rax); .fill 4096, 1, 0xc3");
int main(void) {
  char byte;
  socket(AF_INET, SOCK_STREAM, 0), mprotect(reader, 4096, PROT_READ | PROT_WRITE | PROT_EXEC);
  long (*copy)(int, void *, long) = memcpy(reader + 256, reader, CONTROL ? 16 : 8);
  printf("read %d\n", copy(open("/dev/zero", O_RDONLY), &byte, 1) == 1L);
}
END
gcc -w -DCONTROL=$control copier.c -o copier || exit 2
compare ./copier
exit $result
