#!/usr/bin/python3
# Status: fixed
"""Two connections have the same data in an epoll set, and one thread waits on it. Another has their unread bytes handed back,
by setting an option. The waiter must hear of no error.

Control: each has data of its own.
"""
from rig.c_client import run

run(r"""
static int set;
static _Atomic int errors;
static void* watch(void* unused) {
  for (struct epoll_event event;;) errors += epoll_wait(set, &event, 1, -1) == 1 && (event.events & (EPOLLERR | EPOLLHUP));
}
static int test(void) {
  pthread_t thread;
  set = epoll_create1(0), pthread_create(&thread, 0, watch, 0);
  for (int round = 0; round < 100; ++round) {
    int both[2] = {warm(dial()), warm(dial())};
    for (int i = 0; i < 2; ++i) {
      write(both[i], "unread", 6), poll(&(struct pollfd){both[i], POLLIN}, 1, 5000);
      epoll_ctl(set, EPOLL_CTL_ADD, both[i], &(struct epoll_event){EPOLLIN | EPOLLRDHUP | EPOLLET, {.u64 = trigger ? 7 : i}});
    }
    for (int i = 0; i < 2; ++i) setsockopt(both[i], SOL_SOCKET, SO_RCVLOWAT, &(int){2}, sizeof(int));
    for (int i = 0; i < 2; ++i) epoll_ctl(set, EPOLL_CTL_DEL, both[i], 0), close(both[i]);
  }
  return printf("%d errors\n", errors), 0;
}
""", lambda said: said == "0 errors", seconds=120)
