#!/usr/bin/python3
# Status: fixed
"""A fork has saved an unread byte. A wait with a timeout of 0 asks the kernel, another thread's posix_spawn has the byte
handed back, and the wait then looks for saved bytes. It finds the byte in neither place.

The waiting thread is stopped at the end of its question to the kernel.
Control: the command starts after the wait.
"""
from rig.c_client import TRACER, run

run(TRACER + r"""
#include <spawn.h>
enum { kPoll, kSelect, kEpoll };
static int s, set;
static volatile int has_spawned;
static void* waiter(void* kind) {
  struct epoll_event events[4];
  fd_set readable = {0};
  FD_SET(s, &readable), be_traced();
  return (void*)(long)((long)kind == kPoll     ? poll(&(struct pollfd){s, POLLIN}, 1, 0)
                       : (long)kind == kSelect ? select(s + 1, &readable, 0, 0, &(struct timeval){0})
                                               : epoll_wait(set, events, 4, 0));
}
static void* spawner(void* unused) {
  int child;
  posix_spawn(&child, "/bin/true", 0, 0, (char*[]){"true", 0}, environ), has_spawned = 1;
  return 0;
}
static int is_reported(long kind) {
  start_tracer(kind == kEpoll ? SYS_epoll_wait : SYS_ppoll, 1);
  s = warm(dial()), set = epoll_create1(EPOLL_CLOEXEC);
  struct epoll_event event = {EPOLLIN};
  if (kind == kEpoll) epoll_ctl(set, EPOLL_CTL_ADD, s, &event), warm(s);
  write(s, "y", 1), usleep(50000);
  if (!fork()) _exit(0);
  pthread_t waiting, spawning;
  void* result;
  tracer->go = !trigger, has_spawned = 0;
  pthread_create(&waiting, 0, waiter, (void*)kind);
  if (!trigger) usleep(200000);
  else if (is_stopped_within(1)) finish_stopped_call();
  pthread_create(&spawning, 0, spawner, 0);
  for (double end = now() + 1; !has_spawned && now() < end;) usleep(1000);
  tracer->go = 1, pthread_join(waiting, &result), pthread_join(spawning, 0);
  close(set), close(s);
  while (wait(0) > 0) {}
  return (long)result == 1;
}
static int test(void) {
  for (int kind = kPoll; kind <= kEpoll; ++kind) printf("%d\n", is_reported(kind));
  return 0;
}
""", lambda said: said == "1; 1; 1", seconds=60)
