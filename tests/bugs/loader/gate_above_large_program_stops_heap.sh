#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: read 1, grew by 3000 MB, read 1
#
# A site lies 40 MB into a program that is not position-independent, and its `syscall` begins at the last byte of the
# jump. The only gate with a trap there lies 1.8 GB higher up. The heap must still grow past that, and a computed jump to
# the `syscall` must work before and after.
#
# `control` has no code before the routine.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >client.c <<END
#include <fcntl.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>
extern char reader[];
asm(".text; .fill $((control ? 0 : 40 << 20)), 1, 0xc3; reader: .cfi_startproc; nop; lea 1(%rdi), %rdi; syscall; ret; .cfi_endproc");
static volatile long distance = 5;
static char *volatile place;
static __attribute__((noipa)) void aim(char *routine) { place = routine + distance; }
static long take(void) { return ((long (*)(int, ...))place)(open("/dev/zero", O_RDONLY), &(char){0}, 1L); }
int main(void) {
  socket(AF_INET, SOCK_STREAM, 0), aim(reader);
  long first = take(), megabytes = 0;
  while (megabytes < 3000 && sbrk(1 << 20) != (void *)-1) ++megabytes;
  printf("read %ld, grew by %ld MB, read %ld\n", first, megabytes, take());
}
END
gcc -w -no-pie client.c -o client || exit 2
compare ./client
exit $result
