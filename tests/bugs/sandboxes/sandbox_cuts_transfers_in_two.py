#!/usr/bin/python3
# Status: fixed
"""A long write is waiting for room, and a read with MSG_WAITALL has part of its bytes, when a filter for all threads goes in. Each
must still move all its bytes, once and in order, with no call but its own. So it is for write, writev and sendmsg.

Control: no filter.
"""
from rig.c_client import run

run(r"""
enum { kSize = 24 << 20 };
static int s, way; static unsigned char out[kSize], in[kSize + 1];
static void* put(void* unused) {
  struct iovec parts[] = {{out, 5}, {out + 5, 0}, {out + 5, kSize - 105}, {out + kSize - 100, 100}};
  return (void*)(way == 0 ? write(s, out, kSize) : way == 1 ? writev(s, parts, 4) : sendmsg(s, &(struct msghdr){0, 0, parts, 4}, 0));
}
static void* take(void* unused) {
  struct iovec parts[] = {{in, 3}, {in + 3, kSize - 2}};
  return (void*)(way == 0 ? recv(s, in, kSize + 1, MSG_WAITALL) : recvmsg(s, &(struct msghdr){0, 0, parts, 2}, MSG_WAITALL));
}
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_##name, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)
static int attempt(void) {
  s = warm(dial());
  for (int at = 0; at < kSize; ++at) out[at] = 'a' + at % 23;
  write(s, "x", 1), poll(&(struct pollfd){s, POLLIN}, 1, -1);
  pthread_t threads[2]; void *sent, *got;
  pthread_create(threads, 0, take, 0);
  write(s, "L", 1), usleep(50000);
  pthread_create(threads + 1, 0, put, 0);
  usleep(1000000);
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(write), ALLOW(writev), ALLOW(sendmsg), ALLOW(recvfrom), ALLOW(recvmsg),
    ALLOW(munmap), ALLOW(madvise), ALLOW(futex), ALLOW(rt_sigprocmask), ALLOW(exit), ALLOW(exit_group), BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  if (trigger && syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}))
    return puts("SETUP: seccomp");
  pthread_join(threads[1], &sent), pthread_join(threads[0], &got);
  return (long)sent != kSize || (long)got != kSize + 1 || memcmp(in, "xL", 2) || memcmp(in + 2, out, kSize - 1);
}
static int test(void) {
  int children[3], status;
  setrlimit(RLIMIT_CORE, &(struct rlimit){});
  for (way = 0; way < 3; ++way) if ((children[way] = fork()) == 0) _exit(attempt());
  for (way = 0; way < 3; ++way) waitpid(children[way], &status, 0), printf("%d\n", status);
  return 0;
}
""", lambda said: said == "0; 0; 0")
