#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""A server at its limit closes one old, low descriptor, and a thread blocks in accept. A second later another thread's dup takes
that number, where the kernel gives the dup EMFILE. A second after that a client calls, and the accept gives EMFILE.
Control: the closed descriptor is a high one."""
from rig.c_client import run
run(r"""
static int l;
static void* serve(void* unused) { puts(accept(l, 0, 0) >= 0 ? "accepted" : strerror(errno)); return 0; }
static int test(void) {
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}; socklen_t n = sizeof at; pthread_t thread;
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024});
  int s = socket(AF_INET, SOCK_STREAM, 0);
  l = socket(AF_INET, SOCK_STREAM, 0), bind(l, (void*)&at, n), listen(l, 1), getsockname(l, (void*)&at, &n);
  while (dup(1) >= 0) continue;
  close(trigger ? 500 : 1020), pthread_create(&thread, 0, serve, 0), sleep(1), dup(1), sleep(1);
  return connect(s, (void*)&at, n), pthread_join(thread, 0);
}
""", lambda said: said == "accepted")
