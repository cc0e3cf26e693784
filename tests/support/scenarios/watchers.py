"""A thread watches 20 connections for a hang-up, while another has their unread bytes handed back."""

from rig.c_client import run

SOURCE = r"""
static int set;
static _Atomic int heard;
static void* watch(void* unused) { PREPARE; for (struct epoll_event event;;) heard += epoll_wait(set, &event, 1, -1) == 1; }
static int test(void) {
  pthread_t thread;
  char byte = 'x';
  int right = 0;
  set = epoll_create1(0), pthread_create(&thread, 0, watch, 0);
  for (int round = 0; round < 20; ++round) {
    int s = dial();
    epoll_ctl(set, EPOLL_CTL_ADD, s, &(struct epoll_event){EVENTS, {.fd = DATA}});
    for (int i = 0; i < 300; ++i) write(s, "x", 1), read(s, &byte, 1), usleep(100);
    write(s, "y", 1), recv(s, &byte, 1, MSG_PEEK);
    if (trigger) setsockopt(s, SOL_SOCKET, SO_TIMESTAMP, &(int){1}, sizeof(int));
    right += read(s, &byte, 1) == 1 && byte == 'y';
    AFTERWARDS;
  }
  return printf("%d right, %d events\n", right, heard), 0;
}
"""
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


def watch_hand_backs(events, prepare="", prelude="", data="s", afterwards=""):
    source = SOURCE.replace("EVENTS", events).replace("PREPARE", prepare).replace("DATA", data).replace("AFTERWARDS", afterwards)
    run(prelude + source, lambda said: said == "20 right, 0 events", seconds=120)
