#!/bin/bash
# Status: fixed
# Prints: the call returns 0
#
# A program copies its own position-independent code to a scratch mapping and runs it there, as programs do
# that move their text to huge pages (they must run from elsewhere while the text is unmapped). If that code
# holds a `syscall`, the copy holds Nearwire's relative jump instead, and the program dies. No socket is
# involved in the call.
#
# `control` runs the routine where it is.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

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

# These have a room of each kind: before the call, around it, with a short branch or a relative operand, and with a
# jump in padding. A thread copies each, and reads the tail of a connection with it.
cat >rooms.c <<'END'
#include <pthread.h>
#include <sys/prctl.h>
#include "tail.h"
extern char rooms[], before[], around[], branch[], operand[], padding[], end[];
asm(".text; rooms: zero: .long 0; .fill 64, 1, 0x90\n"
    "before: mov %rdx, %rdx; mov $0, %eax; syscall; ret\n"
    "around: xor %eax, %eax; syscall; mov %rax, %rax; ret\n"
    "branch: xor %eax, %eax; test %edi, %edi; js 1f; mov %edi, %edi; syscall; 1: ret\n"
    "operand: mov %rdx, %rdx; mov zero(%rip), %eax; syscall; ret\n"
    "padding: mov %rdx, %rdx; nop; xor %eax, %eax; syscall\n"
#ifdef ENDS_BEFORE_PADDING
    "ret; nopl 1(%rax, %rax, 1); end:");
#else
    "test %eax, %eax; js 1f; ret; nopl 1(%rax, %rax, 1); 1: ret; end:");
#endif
void *take_tail(void *routine) {
  int s = warm_connection();
  prctl(PR_SET_DUMPABLE, 0);  // as after dropping root, which closes /proc/self/mem
  setfsuid(65534);
  char *copy = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(memcpy(copy, rooms, end - rooms), 4096, PROT_READ | PROT_EXEC);
  read_tail_and_exit(s, CONTROL ? routine : copy + ((char *)routine - rooms));
}
int main(int count, char **arguments) {
  pthread_t thread;
  pthread_create(&thread, 0, take_tail, (void *[]){before, around, branch, operand, padding}[atoi(arguments[1])]);
  pthread_join(thread, 0);
}
END
for linking in -pie -static; do
  gcc -w -pthread $linking -DCONTROL=$control rooms.c -o rooms || exit 2
  for room in 0 1 2 3 4; do compare_tails ./rooms $room; done
  # Padding behind a routine's end is no room, so this program may stay on TCP.
  gcc -w -pthread $linking -DCONTROL=$control -DENDS_BEFORE_PADDING rooms.c -o rooms || exit 2
  compare_tails ./rooms 4
done
exit $result
