#!/usr/bin/python3
# Status: fixed
"""Threads sleep in poll, epoll_wait, ppoll, select and a read with SO_RCVTIMEO, each for 3 s. After 2.5 s another thread installs a seccomp filter, which
allows everything and is only its own. The sleepers are evicted, and their calls begin again with the whole timeout: they last 5.5 s.

Control: no filter.
"""
from rig.c_client import run

run(r"""
static int s[5], set;
static void* wait_by(void* way) {
  double began = now(); char c;
  if ((long)way == 0) poll(&(struct pollfd){s[0], POLLIN}, 1, 3000);
  if ((long)way == 1) epoll_wait(set, &(struct epoll_event){}, 1, 3000);
  if ((long)way == 2) read(s[2], &c, 1);
  if ((long)way == 3) ppoll(&(struct pollfd){s[3], POLLIN}, 1, &(struct timespec){3}, 0);
  fd_set in; FD_ZERO(&in); FD_SET(s[4], &in);
  if ((long)way == 4) select(s[4] + 1, &in, 0, 0, &(struct timeval){3});
  return (void*)(long)(now() - began + 0.1);
}
static int test(void) {
  for (int way = 0; way < 5; ++way) s[way] = warm(dial());
  epoll_ctl(set = epoll_create1(0), EPOLL_CTL_ADD, s[1], &(struct epoll_event){EPOLLIN});
  setsockopt(s[2], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){3}, sizeof(struct timeval));
  pthread_t threads[5];
  for (long way = 0; way < 5; ++way) pthread_create(threads + way, 0, wait_by, (void*)way);
  usleep(2500000);
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (trigger && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return puts("SETUP: seccomp");
  for (int way = 0; way < 5; ++way) { void* got; pthread_join(threads[way], &got); printf("%ld s\n", (long)got); }
  return 0;
}
""", lambda said: said == "3 s; 3 s; 3 s; 3 s; 3 s")
