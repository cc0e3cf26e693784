#!/usr/bin/python3
"""A thread watches connections with EPOLLRDHUP. Another has their unread bytes handed back, by setting an option. The watcher is held
up for a moment as it leaves the kernel, here by a tracer, and then reports errors for healthy connections.

Control: the option is not set.
"""
from watchers import watch_hand_backs

# The tracer is forked before any connection is made.
SLOW_WAITS = r"""
#include <sys/ptrace.h>
#include <sys/user.h>
static volatile int* watcher;
static void be_slowed(void) { *watcher = gettid(); }
__attribute__((constructor)) static void start_tracer(void) {
  struct user_regs_struct r;
  watcher = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (fork()) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL), closefrom(0);
  while (!*watcher) usleep(1000);
  ptrace(PTRACE_SEIZE, *watcher, 0, 0), ptrace(PTRACE_INTERRUPT, *watcher, 0, 0);
  for (; waitpid(*watcher, 0, __WALL) > 0 && !ptrace(PTRACE_GETREGS, *watcher, 0, &r); ptrace(PTRACE_SYSCALL, *watcher, 0, 0))
    if (r.orig_rax == SYS_epoll_wait && (long)r.rax > 0 && ptrace(PTRACE_PEEKDATA, *watcher, r.rsi, 0) & (EPOLLERR | EPOLLHUP)) usleep(30000);
  _exit(0);
}
"""
watch_hand_backs("EPOLLRDHUP", "be_slowed()", SLOW_WAITS)
