#!/usr/bin/python3
# Status: fixed
"""A thread removes a socket from its set, and hands it to another thread, which closes it.

The removal leaves the kernel's registration in place, and a watch absorbs its events. The close frees that watch while
the first thread is on its way back from the kernel with such an event. A tracer holds it there.

Control: the other thread keeps the socket open.
"""

from rig import c_client

SOURCE = r"""
static int s;
static void* take_over(void* unused) {
  if (!is_stopped_within(10)) puts("SETUP: no wait"), _exit(2);
  write(s, "F", 1), sleep(2);
  finish_stopped_call();
  if (trigger) close(s);
  tracer->go = 1;
}
static int test(void) {
  start_tracer(SYS_epoll_wait, 1);
  s = warm(dial());
  int set = epoll_create1(0);
  struct epoll_event event = {EPOLLIN, {.u64 = 42}};
  pthread_t other;
  pthread_create(&other, 0, take_over, 0);
  epoll_ctl(set, EPOLL_CTL_ADD, s, &event);
  for (int round = 0; round < 50; ++round) {
    char c = 'x';
    write(s, &c, 1), epoll_wait(set, &event, 1, -1), read(s, &c, 1);
  }
  if (epoll_ctl(set, EPOLL_CTL_DEL, s, 0)) return puts("SETUP: not removed");
  be_traced();
  int count = epoll_wait(set, &event, 1, 1000);
  count > 0 ? printf("event %#x with data %d\n", event.events, event.data.u32) : printf("%d events\n", count);
  pthread_join(other, 0);
  return 0;
}
"""

c_client.run(c_client.TRACER + SOURCE, lambda said: said == "0 events")
