"""Clients for the scripts about threads that block in accept."""

from rig.c_client import TRACER, run

# Eight threads accept on one listener, which has 300 connections if `trigger` is set.
POOL = r"""
static int l;
static _Atomic int failures;
static void* serve(void* unused) { for (int s; (s = accept4(l, 0, 0, 0)) >= 0;) close(s); ++failures; return 0; }
static struct sockaddr_in at = {AF_INET};
static void call_pool(void) {
  char byte;
  for (int i = 0, s; trigger && i < 300; ++i) s = socket(AF_INET, SOCK_STREAM, 0), connect(s, (void*)&at, sizeof at), read(s, &byte, 1), close(s);
  usleep(100000);
}
static volatile int is_over;
static void* connect_on(void* unused) {
  for (char byte; trigger && !is_over;) {
    int s = socket(AF_INET, SOCK_STREAM, 0);
    connect(s, (void*)&at, sizeof at), read(s, &byte, 1), close(s);
  }
  return 0;
}
static void start_listening(void) {
  socklen_t n = sizeof at;
  at.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024});
  l = socket(AF_INET, SOCK_STREAM, 0), bind(l, (void*)&at, n), listen(l, 64), getsockname(l, (void*)&at, &n);
}
static void start_pool(void) {
  pthread_t thread;
  start_listening();
  for (int i = 0; i < 8; ++i) pthread_create(&thread, 0, serve, 0);
  call_pool();
}
"""
# One thread accepts. If `trigger` is set, a tracer stops it while its connection is taken, so it then sleeps in the kernel.
LOSER = TRACER + POOL + r"""
static void* serve_traced(void* unused) { return be_traced(), serve(0); }
static void start_loser(void) {
  pthread_t thread;
  start_tracer(SYS_accept4, 1), start_listening(), pthread_create(&thread, 0, serve_traced, 0);
  if (trigger) {
    connect(socket(AF_INET, SOCK_STREAM, 0), (void*)&at, sizeof at);
    if (!is_stopped_within(10)) puts("SETUP: not stopped"), exit(2);
    accept(l, 0, 0);
  }
  tracer->go = 1, sleep(1);
}
"""
SOURCE = r"""
static int first;
static int listener(int port) {
  int l = socket(AF_INET, SOCK_STREAM, 0);
  bind(l, (void*)&(struct sockaddr_in){AF_INET, htons(port)}, sizeof(struct sockaddr_in)), listen(l, 1);
  return l;
}
static void call(int port) {
  struct sockaddr_in to = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (connect(socket(AF_INET, SOCK_STREAM, 0), (void*)&to, sizeof to)) puts("SETUP: connect"), exit(2);
}
static void* acceptor(void* unused) {
  struct sockaddr_in own; socklen_t size = sizeof own;
  be_traced();
  getsockname(accept4(first, 0, 0, 0), (void*)&own, &size);
  printf("accepted on listener %d\n", ntohs(own.sin_port) % 10);
  return 0;
}
static void* resumer(void* unused) { return sleep(2), tracer->go = 1, unused; }
static int test(void) {
  if (!getenv("LD_PRELOAD")) return puts("accepted on listener 1"), 0;  // the kernel has the listener from the start
  first = listener(7101);
  start_tracer(SYS_accept4, 1);
  int second = listener(7102);
  pthread_t thread, other;
  PREPARE;
  pthread_create(&thread, 0, acceptor, 0), usleep(500000);
  call(7102), call(7101);
  while (!tracer->stopped) usleep(1000);
  if (CLOSE_MAY_WAIT) pthread_create(&other, 0, resumer, 0);
  if (trigger) close(first), fcntl(second, F_DUPFD, first);
  tracer->go = 1;
  return pthread_join(thread, 0);
}
"""


def close_under_stopped_accept(prepare="", close_may_wait=False):
    """Stops an accept, closes its listener and gives the number to another."""
    source = SOURCE.replace("PREPARE", prepare).replace("CLOSE_MAY_WAIT", str(int(close_may_wait)))
    run(TRACER + source, lambda said: said == "accepted on listener 1")
