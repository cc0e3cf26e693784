#!/usr/bin/python3
# Status: open
# Fault: An `accept` that began before its process first came near the descriptor limit gives `EMFILE` if another thread takes the last number just as a client calls.
# Harm: results
# Rank: 65
# Why: The kernel takes its number before it waits, and cannot be given one that Nearwire has kept.
"""A thread has long waited in accept when a client calls. The guest frees the number that it has kept, and the thread is stopped
before it accepts. Another takes that number. On plain TCP there is no such moment to stop at.

Control: no thread takes it.
"""
from rig.c_client import TRACER, run

run(TRACER + r"""
static int l, is_guest;
static void* serve(void* unused) {
  if (is_guest) be_traced();
  return puts(accept(l, 0, 0) >= 0 ? "accepted" : strerror(errno)), NULL;
}
static int test(void) {
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}; socklen_t n = sizeof at; pthread_t thread;
  if ((is_guest = !!getenv("LD_PRELOAD"))) start_tracer(SYS_accept, 1);
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024});
  int s = socket(AF_INET, SOCK_STREAM, 0);
  l = socket(AF_INET, SOCK_STREAM, 0), bind(l, (void*)&at, n), listen(l, 1), getsockname(l, (void*)&at, &n);
  pthread_create(&thread, 0, serve, 0), sleep(2);
  while (dup(1) >= 0) continue;
  if (is_guest && tracer->stopped) puts("SETUP: it did not wait in the guest"), exit(2);
  connect(s, (void*)&at, n);
  if (is_guest && !is_stopped_within(20)) puts("SETUP: not stopped"), exit(2);
  if (trigger) dup(1);
  if (is_guest) tracer->go = 1;
  return pthread_join(thread, 0);
}
""", lambda said: said == "accepted", seconds=60)
