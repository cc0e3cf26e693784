#!/usr/bin/python3
# Status: fixed
"""A thread is stopped in `epoll_wait`, after it has found nothing and before it sleeps. A signal comes, and bytes come later.
The wait takes their edge, and the handler then jumps out, so the program never hears of them. A tracer sets the moment.

In the control the handler returns.
"""

from rig.c_client import run
from scenarios.before_sleep import STOPPER

run(STOPPER + r"""
static sigjmp_buf out;
static void jump_out(int signal) { if (trigger) siglongjmp(out, 1); }
static int test(void) {
  start_stopper(SYS_epoll_wait, 3);
  int s = warm(dial()), set = epoll_create1(0), count;
  struct epoll_event event = {EPOLLIN | EPOLLET};
  epoll_ctl(set, EPOLL_CTL_ADD, s, &event), epoll_wait(set, &event, 1, 0), signal(SIGUSR1, jump_out);
  if (!sigsetjmp(out, 1)) write(s, "L", 1), be_followed();
  while ((count = epoll_wait(set, &event, 1, 30000)) < 0) {}
  printf("%d event\n", count);
  return 0;
}
""", lambda said: said == "1 event", seconds=120)
