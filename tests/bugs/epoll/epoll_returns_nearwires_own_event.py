#!/usr/bin/python3
# Status: fixed
"""A threaded program comes near its descriptor limit while a byte is unread. It arms the connection's one-shot beside a thread
that sleeps in epoll_wait, reads the byte, and waits before that thread has run. It gets an event that it never registered.

`control` opens no files.
"""

from rig.c_client import run

run(r"""
#include <sched.h>
enum { DATA = 77 };
static int set, strangers;
static int events_within(int milliseconds) {
  struct epoll_event event;
  int count = epoll_wait(set, &event, 1, milliseconds);
  strangers += count == 1 && event.data.u64 != DATA;
  return count;
}
static void arm(int operation, int s) { epoll_ctl(set, operation, s, &(struct epoll_event){EPOLLIN | EPOLLONESHOT, {.u64 = DATA}}); }
static void* stay_in_a_call(void* unused) {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  listen(listener, 1), accept(listener, 0, 0);
}
static void* wait_with_least_priority(void* unused) {
  sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
  for (;;) events_within(-1);
}
static int test(void) {
  pthread_t thread;
  cpu_set_t core = {0};
  char byte = 'x';
  CPU_SET(sched_getcpu(), &core), sched_setaffinity(0, sizeof core, &core);
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024});
  pthread_create(&thread, 0, stay_in_a_call, 0);
  int s = warm(dial());
  set = epoll_create1(EPOLL_CLOEXEC), arm(EPOLL_CTL_ADD, s);
  write(s, &byte, 1), events_within(-1);
  for (int i = 0; i < 900 * trigger; ++i) open("/dev/null", O_RDONLY);
  pthread_create(&thread, 0, wait_with_least_priority, 0), usleep(300000);
  arm(EPOLL_CTL_MOD, s), read(s, &byte, 1), events_within(100);
  pthread_setschedparam(thread, SCHED_OTHER, &(struct sched_param){0});
  printf("%d events were not the program's", strangers);
  return 0;
}
""", lambda said: said == "0 events were not the program's", seconds=120)
