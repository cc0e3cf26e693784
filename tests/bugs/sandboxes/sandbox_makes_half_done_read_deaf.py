#!/usr/bin/python3
# Status: fixed
"""A read with MSG_WAITALL has half of its bytes when another thread installs a filter that allows everything. It must go on waiting,
and then end with that half at a signal.

Control: no filter.
"""
from rig.c_client import run

run(r"""
static int s; static volatile int has_signalled;
static void nothing(int n) {}
static void* reader(void* unused) { char two[2]; long got = recv(s, two, 2, MSG_WAITALL); return (void*)(has_signalled ? got : -2); }
static int test(void) {
  s = warm(dial());
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = nothing}, 0);
  pthread_t thread; void* got = (void*)-3;
  write(s, "y", 1), poll(&(struct pollfd){s, POLLIN}, 1, -1);
  pthread_create(&thread, 0, reader, 0);
  for (int left = 1; left > 0; usleep(200000)) ioctl(s, FIONREAD, &left);
  struct sock_filter rules[] = {BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  if (trigger && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, rules})) return puts("SETUP: seccomp");
  usleep(500000);
  has_signalled = 1;
  for (int tries = 0; tries < 100 && pthread_tryjoin_np(thread, &got); ++tries) pthread_kill(thread, SIGUSR1), usleep(100000);
  printf("the read gave %ld\n", (long)got);
  return 0;
}
""", lambda said: said == "the read gave 1")
