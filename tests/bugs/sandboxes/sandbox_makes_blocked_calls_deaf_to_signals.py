#!/usr/bin/python3
# Status: fixed
"""A thread is blocked in read when the program installs a seccomp filter, here one that allows everything.
From then on a signal without SA_RESTART runs its handler but does not end the read: no EINTR, and the thread hangs (accept is right). The guest has
given the handlers back, and its loops take an EINTR with no held signal for a stop or a freeze.

Control: no filter.
"""
from rig.c_client import run

run(r"""
static int s, listener;
static void nothing(int n) {}
static void* reader(void* unused) { char c; return read(s, &c, 1) < 0 ? (void*)strerrorname_np(errno) : "a byte"; }
static void* acceptor(void* unused) { return accept(listener, 0, 0) < 0 ? (void*)strerrorname_np(errno) : "a client"; }
static int test(void) {
  s = warm(dial());
  listen(listener = socket(AF_INET, SOCK_STREAM, 0), 1);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = nothing}, 0);
  pthread_t threads[2];
  pthread_create(threads, 0, reader, 0), pthread_create(threads + 1, 0, acceptor, 0);
  usleep(200000);
  struct sock_filter rules[] = {BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (trigger && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, rules})) return puts("SETUP: seccomp");
  sleep(2);
  for (int i = 0; i < 2; ++i) {
    void* got = "still blocked after 30 signals";
    for (int tries = 0; tries < 30; ++tries) {
      pthread_kill(threads[i], SIGUSR1), usleep(100000);
      if (!pthread_tryjoin_np(threads[i], &got)) break;
    }
    printf("%s: %s\n", i ? "accept" : "read", (char*)got);
  }
  return 0;
}
""", lambda said: said == "read: EINTR; accept: EINTR")
