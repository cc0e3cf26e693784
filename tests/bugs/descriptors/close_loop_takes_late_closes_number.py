#!/usr/bin/python3
# Status: fixed
"""One thread closes a socket that has SO_LINGER, and is stopped before its last system call. Another closes all higher
numbers one by one, and then copies a file to each that is free. The first thread must not close any of those.

`control` leaves that loop out.
"""

from rig.c_client import TRACER, run

SOURCE = r"""
static int s;
static void* close_socket(void* unused) { be_traced(), close(s); return 0; }
static int test(void) {
  struct rlimit limit = {1024, 1024};
  struct linger on = {1, 5};
  pthread_t closer;
  int lost = 0;
  setrlimit(RLIMIT_NOFILE, &limit);
  start_tracer(getenv("LD_PRELOAD") ? SYS_munmap : SYS_close, 1);
  s = warm(dial());
  setsockopt(s, SOL_SOCKET, SO_LINGER, &on, sizeof on);
  pthread_create(&closer, 0, close_socket, 0);
  if (!is_stopped_within(20)) puts("SETUP: the close was not stopped"), exit(2);
  if (getenv("LD_PRELOAD") && fcntl(s, F_GETFD) >= 0) puts("SETUP: it was stopped too early"), exit(2);
  if (trigger) for (int each = s + 1; each < 1024; ++each) close(each);
  static char is_copy[1024];
  for (int copy; (copy = fcntl(0, F_DUPFD, s + 1)) >= 0;) is_copy[copy] = 1;
  tracer->go = 1, pthread_join(closer, 0);
  for (int copy = 0; copy < 1024; ++copy) lost += is_copy[copy] && fcntl(copy, F_GETFD) < 0;
  printf("%d copies were closed\n", lost);
  return 0;
}
"""
run(TRACER + SOURCE, lambda said: said == "0 copies were closed", seconds=120)
