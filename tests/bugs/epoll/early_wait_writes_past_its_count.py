#!/usr/bin/python3
# Status: fixed
"""A thread waits on a set that has no rings. Another adds a socket on rings, whose peer then answers. The wait returns one
event, and has changed a second entry.

Control: the socket is added before the wait.
"""
from rig.c_client import run

run(r"""
static int set, count;
static struct epoll_event events[16];
static void* wait_once(void* unused) { count = epoll_wait(set, events, 16, -1); return 0; }
static int test(void) {
  int s = warm(dial()), changed = 0;
  pthread_t waiter;
  for (int round = 0; round < 5; ++round) {
    set = epoll_create1(0), memset(events, 0, sizeof events);
    if (!trigger) epoll_ctl(set, EPOLL_CTL_ADD, s, &(struct epoll_event){EPOLLIN});
    pthread_create(&waiter, 0, wait_once, 0), usleep(200000);
    if (trigger) epoll_ctl(set, EPOLL_CTL_ADD, s, &(struct epoll_event){EPOLLIN});
    write(s, "x", 1), pthread_join(waiter, 0), read(s, (char[1]){}, 1), close(set);
    for (int i = count; i < 16; ++i) changed += events[i].events != 0;
  }
  printf("%d entries changed past the count\n", changed);
  return 0;
}
""", lambda said: said == "0 entries changed past the count", seconds=60)
