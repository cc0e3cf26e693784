#!/usr/bin/python3
# Status: fixed
"""A threaded program comes near its descriptor limit, and a connection then has unread bytes from its ring and from TCP. It arms
the connection's one-shot once. A sleeper wakes for it but is held up, a second thread waits, and both get the event.

`control` opens no files.
"""

from rig.c_client import run

run(r"""
#include <sys/ptrace.h>
#include <sys/user.h>
static volatile struct { int thread, sleeps, is_held_up, may_go_on; }* sleeper;
static int set;
static _Atomic int events;
// Holds the thread up as it leaves a sleep with news.
static void hold_up_sleeper(void) {
  struct user_regs_struct r;
  prctl(PR_SET_PDEATHSIG, SIGKILL), closefrom(0);
  while (!sleeper->thread) usleep(1000);
  ptrace(PTRACE_SEIZE, sleeper->thread, 0, 0), ptrace(PTRACE_INTERRUPT, sleeper->thread, 0, 0);
  while (waitpid(sleeper->thread, 0, __WALL) > 0 && !ptrace(PTRACE_GETREGS, sleeper->thread, 0, &r)) {
    int is_sleep = (r.orig_rax == SYS_epoll_wait && (int)r.r10 != 0) || r.orig_rax == SYS_ppoll;
    if (is_sleep && (long)r.rax > 0 && sleeper->sleeps) break;
    sleeper->sleeps |= is_sleep && r.rax == -ENOSYS;
    ptrace(PTRACE_SYSCALL, sleeper->thread, 0, 0);
  }
  for (sleeper->is_held_up = 1; !sleeper->may_go_on;) usleep(1000);
  _exit(0);
}
static void wait_for(int milliseconds) { events += epoll_wait(set, &(struct epoll_event){0}, 1, milliseconds) == 1; }
static void arm(int operation, int s) { epoll_ctl(set, operation, s, &(struct epoll_event){EPOLLIN | EPOLLONESHOT}); }
static void* keep_waiting(void* unused) {
  for (sleeper->thread = gettid(); !sleeper->may_go_on;) wait_for(1000);
}
static int test(void) {
  pthread_t thread;
  int unread = 0;
  sleeper = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (!fork()) hold_up_sleeper();
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024});
  int s = warm(dial());
  set = epoll_create1(EPOLL_CLOEXEC), arm(EPOLL_CTL_ADD, s);
  write(s, "x", 1), wait_for(-1), events = 0;
  for (int i = 0; i < 900 * trigger; ++i) open("/dev/null", O_RDONLY);
  for (write(s, "y", 1); unread < 2; usleep(1000)) ioctl(s, FIONREAD, &unread);
  for (pthread_create(&thread, 0, keep_waiting, 0); !sleeper->sleeps;) usleep(1000);
  for (arm(EPOLL_CTL_MOD, s); !sleeper->is_held_up && !events;) usleep(1000);
  wait_for(0), epoll_ctl(set, EPOLL_CTL_DEL, s, 0);
  sleeper->may_go_on = 1, pthread_join(thread, 0);
  printf("events: %d", events);
  return 0;
}
""", lambda said: said == "events: 1", seconds=120)
