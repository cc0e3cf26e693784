#!/bin/bash
# A program copies its own position-independent code to a scratch mapping and runs it there, as programs do
# that move their text to huge pages (they must run from elsewhere while the text is unmapped). If that code
# holds a `syscall`, the copy holds Nearwire's relative jump instead, and the program dies. No socket is
# involved in the call.
#
# `control` runs the routine where it is.
# shellcheck source=lab.sh
. "$(dirname "$0")/lab.sh"

cat >remap.c <<'END'
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
extern char __start_mover[], __stop_mover[];
__attribute__((section("mover"), noinline)) long advise(void *address, long size) {
  long result;
  asm volatile("syscall" : "=a"(result) : "a"(SYS_madvise), "D"(address), "S"(size), "d"(MADV_WILLNEED) : "rcx", "r11", "memory");
  return result;
}
int main(void) {
  socket(AF_INET, SOCK_STREAM, 0);
  char *scratch = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(scratch, __start_mover, __stop_mover - __start_mover);
  long (*routine)(void *, long) = CONTROL ? advise : (void *)scratch;
  printf("the call returns %ld\n", routine(scratch, 4096));
}
END
gcc -O2 -DCONTROL=$control remap.c -o remap || exit 2
compare ./remap
exit $result
