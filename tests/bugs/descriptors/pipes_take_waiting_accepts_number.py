#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""As waiting_accept_reserves_no_number.py, but pipes take the last descriptors.

Control: descriptors are left.
"""
from rig.c_client import run

run(r"""
static int l;
static void* serve(void* unused) { puts(accept(l, 0, 0) >= 0 ? "accepted" : strerror(errno)); return 0; }
static int test(void) {
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}; socklen_t n = sizeof at; pthread_t thread;
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64});
  int s = socket(AF_INET, SOCK_STREAM, 0);
  l = socket(AF_INET, SOCK_STREAM, 0), bind(l, (void*)&at, n), listen(l, 1), getsockname(l, (void*)&at, &n);
  pthread_create(&thread, 0, serve, 0), sleep(2);
  while (trigger && pipe((int[2]){}) == 0) continue;
  if (trigger) dup(1);
  return connect(s, (void*)&at, n), pthread_join(thread, 0);
}
""", lambda said: said == "accepted")
