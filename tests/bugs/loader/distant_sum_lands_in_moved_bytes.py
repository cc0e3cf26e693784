#!/usr/bin/python3
# Status: fixed
"""One function adds a distance from memory to the address of a routine with a `syscall`, and another calls the sum.
That lands on each of the routine's last instructions in turn, with the number of `read`. The search takes the site for a
`getpid` or a `read`, so the call passes the ring's bytes or lands in the middle of a jump.

Control: it reads through libc.
"""

from rig.c_client import run

SOURCE = r"""
extern char getter[], reader[];
#define ROUTINE(name, number) #name ": .cfi_startproc; nop; mov $" #number ", %eax\n" \
  "mov %edi, %edi; mov %edx, %edx; mov %edi, %edi; syscall; ret; .cfi_endproc\n"
asm(".text\n" ROUTINE(getter, 39) ROUTINE(reader, 0));
static volatile long distances[] = {6, 8, 10, 12};
static char* volatile place;
static __attribute__((noipa)) void aim(char* routine, int turn) { place = routine + distances[turn]; }
static __attribute__((noipa)) long take(int s, char* into) {
  return trigger ? ((long (*)(int, ...))place)(s, into, 1L) : read(s, into, 1);  // such a call has 0 in eax
}
static int test(void) {
  int s = warm(dial()), right = 0;
  fcntl(s, F_SETFL, O_NONBLOCK);
  for (char turn = 0, got = -1; turn < 8; ++turn) {
    aim(turn < 4 ? getter : reader, turn % 4);
    write(s, &turn, 1), poll(&(struct pollfd){s, POLLIN}, 1, -1);
    right += take(s, &got) == 1 && got == turn;
  }
  printf("%d of 8 are right\n", right);
  fcntl(s, F_SETFL, 0), warm(s);
  return 0;
}
"""
run(SOURCE, lambda said: said == "8 of 8 are right", seconds=120, ways=["-pie", "-no-pie", "-static", "-static-pie"])
