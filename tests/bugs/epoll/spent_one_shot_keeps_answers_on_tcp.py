#!/usr/bin/python3
# Status: fixed
"""A client waits for its connect with EPOLLOUT | EPOLLONESHOT, and leaves the fired registration in its set, as a JVM's virtual
threads do. No answer ever comes by ring. Here the registration is then armed for reading, on unread bytes and before others.

Control: the registration is deleted.
"""
from rig.c_client import run

run(r"""
static int test(void) {
  int s = dial(), set = epoll_create1(0);
  char byte = 'x';
  struct epoll_event event = {EPOLLOUT | EPOLLONESHOT};
  epoll_ctl(set, EPOLL_CTL_ADD, s, &event), epoll_wait(set, &event, 1, -1);
  if (!trigger) epoll_ctl(set, EPOLL_CTL_DEL, s, 0);
  int is_on_rings = !getenv("LD_PRELOAD");
  for (double end = now() + 10; !is_on_rings && now() < end; usleep(5000)) {
    unsigned before = segments(s);
    for (int i = 0; i < 30; ++i) write(s, &byte, 1), read(s, &byte, 1);
    is_on_rings = segments(s) == before;
  }
  printf("%s", is_on_rings ? "as fast as it can be" : "on TCP");
  for (int is_unread = 1; is_unread >= 0; --is_unread) {
    write(s, is_unread ? "x" : "L", 1);
    if (is_unread) recv(s, &byte, 1, MSG_PEEK);
    printf(", %d", epoll_wait(set, &event, 1, 0));
    event.events = EPOLLIN | EPOLLONESHOT;
    if (epoll_ctl(set, EPOLL_CTL_MOD, s, &event)) epoll_ctl(set, EPOLL_CTL_ADD, s, &event);
    printf(" then %d", epoll_wait(set, &event, 1, 10000));
    read(s, &byte, 1);
  }
  return 0;
}
""", lambda said: said == "as fast as it can be, 0 then 1, 0 then 1", seconds=60)
