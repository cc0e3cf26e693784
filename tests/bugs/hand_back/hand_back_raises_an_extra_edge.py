#!/usr/bin/python3
# Status: fixed
"""An edge-triggered watch has reported bytes. An option then has them recalled, and they are reported again.

Control: the option is not set.
"""
from rig.c_client import run

run(r"""
static int test(void) {
  int s = warm(dial()), set = epoll_create1(0), on = 1;
  struct epoll_event event = {EPOLLIN | EPOLLET};
  epoll_ctl(set, EPOLL_CTL_ADD, s, &event);
  warm(s), epoll_wait(set, &event, 1, 0), write(s, "x", 1);
  int first = epoll_wait(set, &event, 1, 5000);
  if (trigger) setsockopt(s, SOL_SOCKET, SO_TIMESTAMP, &on, sizeof on);
  printf("%d edge, then %d\n", first, epoll_wait(set, &event, 1, 200));
  return 0;
}
""", lambda said: said == "1 edge, then 0")
