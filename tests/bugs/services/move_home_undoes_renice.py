#!/usr/bin/python3
# Status: fixed
"""A `renice` is undone if it comes while the thread moves to its home core.

A tracer holds the thread at the change of affinity, as a busy home core does, while another thread renices it.

Control: the renice comes after the move.
"""

from rig import c_client
from scenarios.idle_cores import show_cores_as_idle

SOURCE = r"""
#include <sched.h>
static volatile int done;
static int is_at_home(void) {
  char text[1024];
  int file = open("/proc/thread-self/stat", O_RDONLY);
  text[read(file, text, sizeof text - 1)] = 0, close(file);
  char* field = strrchr(text, ')');
  for (int number = 2; number < 41; ++number) field = strchr(field + 1, ' ');
  return atoi(field) == SCHED_BATCH;
}
static void* renice(void* unused) {
  if (getenv("LD_PRELOAD") && !is_stopped_within(30)) puts("SETUP: no second move"), _exit(2);
  if (!trigger) tracer->go = 1, usleep(500000);
  setpriority(PRIO_PROCESS, getpid(), 7);
  tracer->go = 1, done = 1;
}
static void ask(int s, int set) {
  char c = 'x';
  struct epoll_event event;
  write(s, &c, 1), epoll_wait(set, &event, 1, -1), read(s, &c, 1), usleep(500);
}
static int test(void) {
  start_tracer(SYS_sched_setaffinity, 1);
  int s = warm(dial()), set = epoll_create1(0);
  epoll_ctl(set, EPOLL_CTL_ADD, s, &(struct epoll_event){EPOLLIN});
  for (double end = now() + 60; getenv("LD_PRELOAD") && !is_at_home(); ask(s, set))
    if (now() > end) return puts("SETUP: no home");
  pthread_t other;
  pthread_create(&other, 0, renice, 0);
  sched_getscheduler(0);  // which makes it leave
  be_traced();
  while (!done) ask(s, set);
  printf("niceness %d\n", getpriority(PRIO_PROCESS, getpid()));
  return 0;
}
"""


with show_cores_as_idle():
    c_client.run(c_client.TRACER + SOURCE, lambda said: said == "niceness 7", seconds=100)
