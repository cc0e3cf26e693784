#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: read 1
#
# A program copies a routine with a `syscall`, but not the padding behind it. The copy lies among `ret` instructions,
# so a short jump to that padding returns without having read.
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
asm(".text; .balign 4096; reader: endbr64; xor %eax, %eax; syscall; ret; nopl 0x100(%rax); .fill 4096, 1, 0xc3");
int main(void) {
  char byte;
  socket(AF_INET, SOCK_STREAM, 0), mprotect(reader, 4096, PROT_READ | PROT_WRITE | PROT_EXEC);
  long (*copy)(int, void *, long) = memcpy(reader + 256, reader, CONTROL ? 16 : 9);
  printf("read %d\n", copy(open("/dev/zero", O_RDONLY), &byte, 1) == 1L);
}
END
gcc -w -DCONTROL=$control copier.c -o copier || exit 2
compare ./copier
exit $result
