#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""32 threads wait in accept. The program has ten files open, and puts two descriptors at 1,000 and up.

`control` puts them at 900 and up.
"""

from rig.c_client import run

CLIENT = r"""
static int l; static struct sockaddr_in at; static volatile int accepted, failed;
static void* serve(void* u) { for (;;) { int c = accept(l, 0, 0); if (c < 0) __sync_fetch_and_add(&failed, 1), usleep(1000); else __sync_fetch_and_add(&accepted, 1), close(c); } }
static void start(int n) { pthread_t t; socklen_t z = sizeof at; at = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  l = socket(AF_INET, SOCK_STREAM|SOCK_CLOEXEC, 0), bind(l, (void*)&at, z), listen(l, 512), getsockname(l, (void*)&at, &z);
  while (n--) pthread_create(&t, 0, serve, 0); usleep(600000); }
static void limit(int a, int b) { close(socket(AF_INET, SOCK_STREAM, 0)); setrlimit(RLIMIT_NOFILE, &(struct rlimit){a, b}); }
static int test(void) {
  limit(1024, 1024);
  int from = trigger ? 1000 : 900, a = fcntl(1, F_DUPFD, from);
  start(32);
  int b = fcntl(1, F_DUPFD, from);
  printf("%d %d\n", a, b);
  return !puts(b == a + 1 ? "fine" : strerror(errno));
}
"""

run(CLIENT, lambda said: said.endswith("fine"), seconds=15, ways=[])
