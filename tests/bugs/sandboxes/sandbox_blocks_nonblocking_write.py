#!/usr/bin/python3
# Status: fixed
# Ringless: The fault is in a write over TCP.
"""A thread makes a large non-blocking write to a peer that does not read, while another installs a filter that allows everything. The write is
evicted as it copies, and finish_evicted_call takes its short count for a cut: it sleeps in ppoll until there is room, which is for ever.

Control: no filter.
"""
from rig.c_client import run

run(r"""
static int s;
static volatile int began, ended;
static char big[30 << 20];
static void* send_all(void* unused) { began = 1; write(s, big, sizeof big); ended = 1; }
static int attempt(int delay) {
  s = dial();
  setsockopt(s, SOL_SOCKET, SO_SNDBUFFORCE, &(int){8 << 20}, sizeof(int));
  write(s, "S", 1), usleep(20000), fcntl(s, F_SETFL, O_NONBLOCK);
  pthread_t thread; pthread_create(&thread, 0, send_all, 0);
  while (!began) usleep(50);
  usleep(delay);
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (trigger && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return puts("SETUP: seccomp");
  for (int i = 0; i < 2000 && !ended; ++i) usleep(1000);
  setsockopt(s, SOL_SOCKET, SO_LINGER, &(struct linger){1}, sizeof(struct linger));
  return !ended;
}
static int test(void) {
  int hung = 0, status;
  for (int round = 0; round < 40 && !hung; ++round) {
    if (!fork()) _exit(attempt(round % 8 * 200));
    wait(&status), hung += status != 0;
  }
  return printf("%d of up to 40 non-blocking writes hang\n", hung), 0;
}
""", lambda said: said.startswith("0 of"))
