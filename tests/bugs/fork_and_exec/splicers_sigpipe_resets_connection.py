#!/usr/bin/python3
# Status: fixed
"""A child splices unread ring bytes into a pipe with no reader, and dies of SIGPIPE. It has moved none, yet its parent gets a reset.

The socket is in an epoll set. In the control the child ignores SIGPIPE.
"""

from rig.c_client import run

run(r"""
static int test(void) {
  int s = dial(), ends[2], status;
  char got[8];
  epoll_ctl(epoll_create1(EPOLL_CLOEXEC), EPOLL_CTL_ADD, s, &(struct epoll_event){EPOLLIN});
  for (;; read(s, got, sizeof got)) {
    unsigned before = segments(warm(s));
    write(s, "abc", 3), poll(&(struct pollfd){s, POLLIN}, 1, -1);
    if (!getenv("LD_PRELOAD") || segments(s) == before) break;
  }
  pipe(ends), close(ends[0]);
  if (!fork()) signal(SIGPIPE, trigger ? SIG_DFL : SIG_IGN), _exit(splice(s, 0, ends[1], 0, 3, 0) != -1 || errno != EPIPE);
  wait(&status);
  if (status != (trigger ? SIGPIPE : 0)) printf("the child's status is %d\n", status);
  long count = read(s, got, sizeof got);
  puts(count < 0 ? strerror(errno) : count == 3 && !memcmp(got, "abc", 3) ? "whole" : "wrong bytes");
  return 0;
}
""", lambda said: said == "whole", seconds=120)
