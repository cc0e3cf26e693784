#!/usr/bin/python3
# Status: fixed
"""epoll_wait changes entries of its array past the count that it returns, if that count is four or more.

Control: the socket is not in the set.
"""
from rig.c_client import run

run(r"""
#include <sys/eventfd.h>
static int test(void) {
  int s = warm(dial()), set = epoll_create1(0), changed = 0;
  struct epoll_event events[16] = {0};
  for (int i = 0; i < 6; ++i) epoll_ctl(set, EPOLL_CTL_ADD, eventfd(1, 0), &(struct epoll_event){EPOLLIN});
  if (trigger) epoll_ctl(set, EPOLL_CTL_ADD, s, &(struct epoll_event){EPOLLIN});
  int count = epoll_wait(set, events, 16, 1000);
  for (int i = count; i < 16; ++i) changed += events[i].events != 0;
  printf("%d events, %d entries changed past them\n", count, changed);
  return 0;
}
""", lambda said: said == "6 events, 0 entries changed past them")
