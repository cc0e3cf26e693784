#!/usr/bin/python3
"""A thread sleeps in poll when the program sandboxes itself by setting RLIMIT_NOFILE to 0. The guest wakes it, polls again, and gives the
program that call's EINVAL. On TCP the poll sleeps on and reports the bytes. (D4, D18)

Control: the limit stays.
"""
from rig import run

run(r"""
static int s, ends[2];
static void* waiter(void* unused) {
  struct pollfd list[] = {{s, POLLIN}, {ends[0], POLLIN}};
  printf("poll gives %s\n", poll(list, 2, 5000) == 1 ? "1" : strerrorname_np(errno));
  return 0;
}
static int test(void) {
  s = warm(dial()), pipe(ends);
  pthread_t thread;
  pthread_create(&thread, 0, waiter, 0), usleep(200000);
  if (trigger) setrlimit(RLIMIT_NOFILE, &(struct rlimit){0, 0});
  usleep(200000), write(s, "y", 1);
  return pthread_join(thread, 0);
}
""", lambda said: said == "poll gives 1")
