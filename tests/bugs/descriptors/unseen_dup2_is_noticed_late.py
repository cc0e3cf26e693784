#!/usr/bin/python3
# Status: fixed
"""An unseen `dup2` puts a pipe in the place of a socket on rings, which an epoll set watches. The next write goes to the old peer.

Control: the `dup2` goes through libc.
"""
from scenarios.unseen_descriptors import run_steps

run_steps(r"""
static void steps(void) {
  struct epoll_event event = {EPOLLIN};
  int set = epoll_create1(0);
  for (int round = 0; round < 5; ++round) {
    begin(), epoll_ctl(set, EPOLL_CTL_ADD, s, &event), epoll_wait(set, &event, 1, 0);
    call(SYS_dup2, ends[1], s), write(s, "new file", 8), check("the pipe", ends[0], "new file");
  }
}
""")
