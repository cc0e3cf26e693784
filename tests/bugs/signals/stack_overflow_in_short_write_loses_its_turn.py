#!/usr/bin/python3
# Status: fixed
"""A recursion writes to a socket until its stack overflows, and the SIGSEGV handler jumps out, as Ruby's does. Short writes run on the
program's stack, so the overflow fell in the middle of one, and the thread kept its note and the socket's turn.

Control: the recursion does not write.
"""
from rig.c_client import run

run(r"""
static sigjmp_buf back; static int s; static volatile long sent;
static void overflow(int n) { siglongjmp(back, 1); }
static int recurse(void) {
  volatile char frame[32]; char c;
  if (trigger && write(s, "x", 1) == 1) ++sent;
  return recurse() + frame[0];
}
static void* work(void* unused) {
  sigaltstack(&(stack_t){malloc(1 << 20), 0, 1 << 20}, 0);
  for (int round = 0; round < 20; ++round) {
    warm(s);
    if (!sigsetjmp(back, 1)) recurse();
    char c = 0;
    write(s, "y", 1);
    while (read(s, &c, 1) == 1 && c == 'x') --sent;
    if (c != 'y' || sent != 0) return printf("%ld bytes are missing\n", sent), NULL;
  }
  return puts("every byte came back"), NULL;
}
static int test(void) {
  s = dial();
  sigaction(SIGSEGV, &(struct sigaction){.sa_handler = overflow, .sa_flags = SA_ONSTACK}, 0);
  pthread_attr_t small; pthread_t thread;
  pthread_attr_init(&small), pthread_attr_setstacksize(&small, 32768);
  pthread_create(&thread, &small, work, 0);
  return pthread_join(thread, 0);
}
""", lambda said: said == "every byte came back")
