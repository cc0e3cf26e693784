#!/usr/bin/python3
# Status: fixed
"""A handler that runs on a sigaltstack does socket I/O, and a second SA_ONSTACK signal comes meanwhile. The guest has
switched to its spare stack, so the kernel thinks that the alternate stack is free, and puts the second frame at its top,
over the first handler's frame and variables. The program crashes, or goes on with wrong data.

Control: the first handler blocks the second signal.
"""
from rig.c_client import run

run(r"""
static int s; static volatile int damaged, ticks;
static void tick(int n) { ++ticks; }
static void report(int n) {
  volatile char own[256]; char c = 'x';
  for (int i = 0; i < 256; ++i) own[i] = i;
  write(s, &c, 1);
  while (read(s, &c, 1) != 1) {}
  for (int i = 0; i < 256; ++i) if (own[i] != (char)i) { write(1, "the handler's variables were overwritten\n", 41); _exit(1); }
}
static int test(void) {
  s = warm(dial());
  stack_t stack = {malloc(1 << 20), 0, 1 << 20};
  sigaltstack(&stack, 0);
  struct sigaction a = {.sa_handler = tick, .sa_flags = SA_ONSTACK | SA_RESTART};
  sigaction(SIGALRM, &a, 0);
  a.sa_handler = report;
  if (!trigger) sigaddset(&a.sa_mask, SIGALRM);
  sigaction(SIGUSR1, &a, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 10000}, {0, 10000}}, 0);  // 100 a second
  for (double end = now() + 3; now() < end;) raise(SIGUSR1);
  puts("all handlers returned");
  return 0;
}
""", lambda said: said == "all handlers returned")
