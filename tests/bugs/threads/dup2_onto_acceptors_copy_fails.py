#!/usr/bin/python3
# Open, now and then: a thread must lose the race for a connection.
"""A pool of threads accepts on one listener. Those that lose the race for a connection sleep on the guest's copy of the listener, which
cannot be given up. The program must still get every number under its limit from dup2.

Control: no connection has come.
"""
from rig import run

run(r"""
static int l;
static void* serve(void* unused) { for (int s; (s = accept(l, 0, 0)) >= 0;) close(s); return 0; }
static int test(void) {
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}; socklen_t n = sizeof at; pthread_t thread; char byte;
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024});
  l = socket(AF_INET, SOCK_STREAM, 0), bind(l, (void*)&at, n), listen(l, 64), getsockname(l, (void*)&at, &n);
  for (int i = 0; i < 8; ++i) pthread_create(&thread, 0, serve, 0);
  for (int i = 0, s; trigger && i < 300; ++i) s = socket(AF_INET, SOCK_STREAM, 0), connect(s, (void*)&at, n), read(s, &byte, 1), close(s);
  usleep(100000);
  for (int number = 100; number < 1024; close(number++))
    if (dup2(1, number) < 0) return printf("dup2 onto %d: %s\n", number, strerror(errno)), 0;
  return puts("right"), 0;
}
""", lambda said: said == "right")
