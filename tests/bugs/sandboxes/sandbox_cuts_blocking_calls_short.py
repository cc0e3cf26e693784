#!/usr/bin/python3
# Status: fixed
"""Threads sleep half-way through a blocking sendmmsg, splice to a socket, recvmmsg with MSG_WAITALL, and read with SO_RCVLOWAT. Another installs
a filter that allows everything. No signal comes, yet each call returns at once with a short count: finish_evicted_call does not finish these.

Control: no filter.
"""
from rig.c_client import run

run(r"""
static int s[4], ends[2];
static char big[30 << 20];
static void* drain(void* own) { usleep(2500000); static char sink[1 << 20]; while (read((long)own, sink, sizeof sink) > 0) {} }
static void* wait_by(void* way) {
  int own = s[(long)way]; char c[8];
  struct mmsghdr message = {{.msg_iov = &(struct iovec){way ? c : big, way ? 3 : sizeof big}, .msg_iovlen = 1}};
  switch ((long)way) {
    case 0: return sendmmsg(own, &message, 1, 0), (void*)(long)message.msg_len;
    case 1: return (void*)splice(ends[0], 0, own, 0, 1 << 20, 0);
    case 2: return recvmmsg(own, &message, 1, MSG_WAITALL, 0), (void*)(long)message.msg_len;
    default: return (void*)read(own, c, 8);
  }
}
static int test(void) {
  for (int way = 0; way < 4; ++way) s[way] = warm(dial()), write(s[way], way < 2 ? "L" : "x", 1);
  pipe(ends), fcntl(ends[1], F_SETPIPE_SZ, 1 << 20), write(ends[1], big, 1 << 20);
  setsockopt(s[1], SOL_SOCKET, SO_SNDBUF, &(int){65536}, sizeof(int));
  setsockopt(s[3], SOL_SOCKET, SO_RCVLOWAT, &(int){2}, sizeof(int));
  usleep(100000);
  pthread_t threads[4], other;
  for (long way = 0; way < 4; ++way) pthread_create(threads + way, 0, wait_by, (void*)way);
  for (int way = 0; way < 2; ++way) pthread_create(&other, 0, drain, (void*)(long)s[way]);
  usleep(1000000);
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (trigger && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return puts("SETUP: seccomp");
  usleep(200000), write(s[2], "yz", 2), write(s[3], "yz", 2);
  for (int way = 0; way < 4; ++way) { void* got; pthread_join(threads[way], &got); printf("%ld\n", (long)got); }
  return 0;
}
""", lambda said: said == "31457280; 1048576; 3; 3")
