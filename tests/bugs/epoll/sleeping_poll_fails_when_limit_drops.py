#!/usr/bin/python3
# Status: fixed
"""A thread sleeps in poll when the program sandboxes itself by setting RLIMIT_NOFILE to 0. The guest wakes it, polls again, and gives the
program that call's EINVAL. On TCP the poll sleeps on and reports the bytes. (D4, D18)

Control: the limit stays.
"""
from rig.c_client import run

run(r"""
static int s, ends[2];
static volatile int has_begun;
static void* waiter(void* unused) {
  struct pollfd list[] = {{s, POLLIN}, {ends[0], POLLIN}};
  has_begun = 1;
  printf("poll gives %s\n", poll(list, 2, 15000) == 1 ? "1" : strerrorname_np(errno));
  return 0;
}
static int test(void) {
  s = warm(dial()), pipe(ends);
  pthread_t thread;
  pthread_create(&thread, 0, waiter, 0);
  while (!has_begun) usleep(1000);
  sleep(1);
  if (trigger) setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0});
  usleep(200000), write(s, "y", 1);
  return pthread_join(thread, 0);
}
""", lambda said: said == "poll gives 1")
