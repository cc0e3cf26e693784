#!/usr/bin/python3
# Status: fixed
"""A program that is restored on another machine meets another time-stamp counter. If that is behind the old one, the
program gets no rings until it has caught up. If it is faster, timeouts end early. If the program had used no timeout
before, its first may never end.

A tracer supplies the counter here, and a low limit on descriptors ends the session as a departure does.

Control: the counter stays as it is.
"""
from rig.c_client import run

run(r"""
#include <sys/ptrace.h>
#include <sys/user.h>
static volatile struct { unsigned long start, speed, traced; }* machine;
static void supply_counter(int program) {
  int status, signal;
  struct user_regs_struct r;
  prctl(PR_SET_PDEATHSIG, SIGKILL), closefrom(0), machine->traced = !ptrace(PTRACE_SEIZE, program, 0, 0);
  for (; waitpid(program, &status, __WALL) > 0 && WIFSTOPPED(status); ptrace(PTRACE_CONT, program, 0, signal)) {
    signal = WSTOPSIG(status), ptrace(PTRACE_GETREGS, program, 0, &r);
    if (signal != SIGSEGV || (short)ptrace(PTRACE_PEEKTEXT, program, r.rip, 0) != 0x310f) continue;
    unsigned long counter = machine->start + __builtin_ia32_rdtsc() * machine->speed;
    r.rax = (unsigned)counter, r.rdx = counter >> 32, r.rip += 2, signal = 0, ptrace(PTRACE_SETREGS, program, 0, &r);
  }
  _exit(0);
}
static double kernels_time(void) { struct timespec t; syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static int gets_rings(int s) {
  for (int round = 0; round < 100 && getenv("LD_PRELOAD"); ++round, usleep(20000)) {
    unsigned before = segments(s);
    for (int i = 0; i < 30; ++i) { char c = 'x'; write(s, &c, 1); read(s, &c, 1); }
    if (segments(s) == before) return 1;
  }
  return !getenv("LD_PRELOAD");
}
static int waits_in_full(int s) {
  struct timeval limit = {0, 40000};
  double start = kernels_time();
  setsockopt(s, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit), read(s, (char[1]){}, 1);
  return kernels_time() - start > 0.03;
}
static int test(void) {
  struct rlimit limit;
  machine = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  machine->start = trigger ? 1UL << 54 : 0, machine->speed = 1;
  if (!fork()) supply_counter(getppid());
  while (!machine->traced) usleep(1000);
  int s = dial();
  prctl(PR_SET_TSC, PR_TSC_SIGSEGV), getrlimit(RLIMIT_NOFILE, &limit), sleep(1);
  printf("a first timeout on an older machine ends: %d\n", gets_rings(s) && waits_in_full(s));
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, limit.rlim_max});
  for (int i = 0; i < 20; ++i) usleep(10000), write(s, "x", 1), read(s, (char[1]){}, 1);
  close(s), setrlimit(RLIMIT_NOFILE, &limit);
  if (trigger) machine->start = 0;
  printf("a younger machine gives rings: %d\n", gets_rings(s = dial()));
  if (trigger) machine->start = 1UL << 55, machine->speed = 6;
  int tries = 0;
  while (tries < 10 && gets_rings(s) && waits_in_full(s)) ++tries;
  printf("a faster one waits in full: %d\n", tries == 10);
  return 0;
}
""", lambda said: said.count(": 1") == 3)
