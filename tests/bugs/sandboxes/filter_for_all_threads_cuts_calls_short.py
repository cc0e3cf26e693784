#!/usr/bin/python3
# Status: open
# Fault: Installing a seccomp filter for all threads can cut short another thread's `splice`, `recvmmsg`, `sendmmsg` or read with `SO_RCVLOWAT`, and restart its timeout. Very rarely it kills that thread.
# Harm: results
# Rank: 70
# Why: The guest may make no call of its own once the filter is in, and one call cannot finish these.
"""Threads sleep half-way through a recvmmsg and a read with SO_RCVLOWAT, and in a read with SO_RCVTIMEO. Another installs a filter for all
threads that allows everything. The first two return short at once, and the third begins its timeout again.

Control: the filter is for one thread.
"""
from rig.c_client import run

run(r"""
static int s[3];
static void* wait_by(void* way) {
  int own = s[(long)way]; char c[8];
  struct mmsghdr message = {{.msg_iov = &(struct iovec){c, 3}, .msg_iovlen = 1}};
  if ((long)way == 0) return recvmmsg(own, &message, 1, MSG_WAITALL, 0), (void*)(long)message.msg_len;
  double began = now();
  long got = read(own, c, 8);
  return (void*)((long)way == 1 ? got : now() - began < 5.5);
}
static int test(void) {
  for (int way = 0; way < 3; ++way) s[way] = warm(dial()), write(s[way], "x", way < 2);
  setsockopt(s[1], SOL_SOCKET, SO_RCVLOWAT, &(int){2}, sizeof(int));
  setsockopt(s[2], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){4}, sizeof(struct timeval));
  usleep(100000);
  pthread_t threads[3];
  for (long way = 0; way < 3; ++way) pthread_create(threads + way, 0, wait_by, (void*)way);
  sleep(2);
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  if (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, trigger ? SECCOMP_FILTER_FLAG_TSYNC : 0, &(struct sock_fprog){1, &allow})) return puts("SETUP: seccomp");
  usleep(200000), write(s[0], "yz", 2), write(s[1], "yz", 2);
  for (int way = 0; way < 3; ++way) { void* got; pthread_join(threads[way], &got); printf("%ld\n", (long)got); }
  return 0;
}
""", lambda said: said == "3; 3; 1")
