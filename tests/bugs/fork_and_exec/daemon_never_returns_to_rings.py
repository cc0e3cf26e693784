#!/usr/bin/python3
# Status: fixed
"""A program connects, adds the socket to an epoll set and calls daemon(). It is then the only holder, but its incoming bytes never
return to rings. Same cause as forked_worker_misses_one_shot_event.py: the count of kernel waiters ends at -1. (D13, B7)

Control: it adds the socket after daemon().
"""
from rig.c_client import run

run(r"""
static int test(void) {
  int s = warm(dial()), set = epoll_create1(0);
  struct epoll_event event = {EPOLLIN};
  if (trigger) epoll_ctl(set, EPOLL_CTL_ADD, s, &event);
  daemon(1, 1);
  if (!trigger) epoll_ctl(set, EPOLL_CTL_ADD, s, &event);
  unsigned before;
  for (int i = 0; i < 4000; ++i) {
    char c = 'x';
    if (i == 3000) before = segments(s);
    write(s, &c, 1), epoll_wait(set, &event, 1, -1), read(s, &c, 1), usleep(1000);
  }
  before = segments(s) - before;
  printf("%s: %u of the last 1000 answers came by TCP\n", before < 100 || !getenv("LD_PRELOAD") ? "right" : "WRONG", before);
  return 0;
}
""", lambda said: said.startswith("right"))
