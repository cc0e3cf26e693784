#!/usr/bin/python3
# Status: fixed
"""An unseen `dup2` puts an empty pipe in the place of a socket with unread ring bytes. Waits go on reporting those bytes.

Control: the `dup2` goes through libc.
"""
from scenarios.unseen_descriptors import run_steps

run_steps(r"""
static void steps(void) {
  struct epoll_event event = {EPOLLIN};
  int set = epoll_create1(0);
  begin(), epoll_ctl(set, EPOLL_CTL_ADD, s, &event), call(SYS_dup2, ends[0], s), usleep(100000);
  if (epoll_wait(set, &event, 1, 0)) puts("epoll has an event");
  if (poll(&(struct pollfd){s, POLLIN}, 1, 0)) puts("poll has an event");
}
""")
