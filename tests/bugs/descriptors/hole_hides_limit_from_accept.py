#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""A server at its limit closes two descriptors, and a thread blocks in accept. Another thread then takes both numbers, where the
kernel would refuse it the second. A client calls, and the accept gives EMFILE.

Control: both numbers are low.
"""
from rig.c_client import run

run(r"""
static int l;
static volatile int id;
static void* serve(void* unused) { id = gettid(), puts(accept(l, 0, 0) >= 0 ? "accepted" : strerror(errno)); return 0; }
static int test(void) {
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}; socklen_t n = sizeof at; pthread_t thread;
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024});
  int s = socket(AF_INET, SOCK_STREAM, 0);
  l = socket(AF_INET, SOCK_STREAM, 0), bind(l, (void*)&at, n), listen(l, 1), getsockname(l, (void*)&at, &n);
  while (dup(1) >= 0) continue;
  close(500), close(trigger ? 1024 - 33 : 501), pthread_create(&thread, 0, serve, 0);
  while (!id) usleep(1000);
  sleep(3), dup(1), dup(1);
  return connect(s, (void*)&at, n), pthread_join(thread, 0);
}
""", lambda said: said == "accepted", seconds=60)
