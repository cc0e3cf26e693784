#!/usr/bin/python3
# Status: fixed
"""A program blocks two signals, and lets them in only during ppoll. The second comes as the guest's handler for the first begins.
After the call the program's mask lacks it. A tracer sets the moment.

In the control the second comes one instruction earlier.
"""

from rig.c_client import run

run(r"""
#include <sys/ptrace.h>
static volatile int* has_begun;
static volatile int handled;
static void count(int signal) { __sync_fetch_and_add(&handled, 1); }
static int sleeps_in_ppoll(int process) {
  char path[64];
  int number = -1;
  sprintf(path, "/proc/%d/syscall", process);
  FILE* file = fopen(path, "r");
  fscanf(file, "%d", &number), fclose(file);
  return number == SYS_ppoll;
}
static void send_signals(int waiter) {
  int status;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (!*has_begun || !sleeps_in_ppoll(waiter)) usleep(1000);
  ptrace(PTRACE_SEIZE, waiter, 0, 0), kill(waiter, SIGUSR1);
  while (waitpid(waiter, &status, __WALL) > 0 && WSTOPSIG(status) != SIGUSR1)
    ptrace(PTRACE_CONT, waiter, 0, status >> 16 ? 0 : WSTOPSIG(status));
  ptrace(PTRACE_SINGLESTEP, waiter, 0, SIGUSR1), waitpid(waiter, 0, __WALL);
  if (trigger) ptrace(PTRACE_SINGLESTEP, waiter, 0, 0), waitpid(waiter, 0, __WALL);
  kill(waiter, SIGUSR2), ptrace(PTRACE_DETACH, waiter, 0, 0);
  _exit(0);
}
static int test(void) {
  has_begun = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (!fork()) send_signals(getppid());
  int s = warm(dial());
  sigset_t none = {0}, mask = {0};
  signal(SIGUSR1, count), signal(SIGUSR2, count);
  sigaddset(&mask, SIGUSR1), sigaddset(&mask, SIGUSR2), sigprocmask(SIG_SETMASK, &mask, 0);
  for (*has_begun = 1; handled < 2;) ppoll(&(struct pollfd){s, POLLIN}, 1, 0, &none);
  sigprocmask(SIG_BLOCK, 0, &mask);
  printf("%d of 2 are blocked\n", sigismember(&mask, SIGUSR1) + sigismember(&mask, SIGUSR2));
  return 0;
}
""", lambda said: said == "2 of 2 are blocked", seconds=120)
