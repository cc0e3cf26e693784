#!/usr/bin/python3
# Status: fixed
"""A long write has sent some bytes and waits for room when another thread installs a filter that allows everything. That thread later
ends the write with shutdown(SHUT_WR). The write must return its count, and raise no SIGPIPE.

Control: no filter.
"""
from rig.c_client import run

run(r"""
enum { kSize = 24 << 20 };
static int s; static char out[kSize];
static void* put(void* unused) { return (void*)write(s, out, kSize); }
static int test(void) {
  pthread_t thread; void* sent;
  signal(SIGPIPE, SIG_DFL);
  s = warm(dial());
  write(s, "x", 1), poll(&(struct pollfd){s, POLLIN}, 1, -1);
  write(s, "S", 1), usleep(50000);
  pthread_create(&thread, 0, put, 0), sleep(1);
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  if (trigger && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return puts("SETUP: seccomp");
  sleep(1), shutdown(s, SHUT_WR), pthread_join(thread, &sent);
  return puts((long)sent > 0 ? "a count" : "an error"), 0;
}
""", lambda said: said == "a count")
