#!/usr/bin/python3
# Status: fixed
"""As sandbox_kills_threads_in_other_waits.py, for the calls that eviction leaves asleep: a write and a sendfile that wait for room,
recv with MSG_WAITALL, recvmmsg and splice. Each runs in a child, whose filter allows all that the program calls, and close, mmap and more.
As the thread wakes, the guest makes calls of its own (fcntl, ioctl, recvmsg, ppoll), and the filter kills the process.

Control: no filter.
"""
from rig.c_client import run

run(r"""
static int s, file, ends[2];
static char big[30 << 20];
static void* drain(void* unused) { usleep(2500000); while (read(s, big, 1 << 20) > 0) {} }
static void* wait_by(void* way) {
  char c[2];
  switch ((long)way) {
    case 0: return (void*)(long)(write(s, big, sizeof big) == sizeof big);
    case 1: return (void*)(long)(sendfile(s, file, 0, sizeof big) == sizeof big);
    case 2: return (void*)recv(s, c, 1, MSG_WAITALL);
    case 3: return (void*)(long)recvmmsg(s, &(struct mmsghdr){{.msg_iov = &(struct iovec){c, 1}, .msg_iovlen = 1}}, 1, 0, 0);
    default: return (void*)splice(s, 0, ends[1], 0, 1, 0);
  }
}
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_##name, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)
static int attempt(long way) {
  s = warm(dial());
  pipe(ends), ftruncate(file = memfd_create("file", 0), sizeof big);
  write(s, "L", 1), usleep(50000);
  pthread_t thread, other;
  pthread_create(&thread, 0, wait_by, (void*)way);
  if (way < 2) pthread_create(&other, 0, drain, 0);
  usleep(1000000);
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(read), ALLOW(write), ALLOW(sendfile), ALLOW(recvfrom), ALLOW(recvmmsg),
    ALLOW(splice), ALLOW(close), ALLOW(mmap), ALLOW(munmap), ALLOW(madvise), ALLOW(futex), ALLOW(rt_sigprocmask), ALLOW(rt_sigreturn),
    ALLOW(clock_nanosleep), ALLOW(clock_gettime), ALLOW(exit), ALLOW(exit_group), BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (trigger && syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}))
    return puts("SETUP: seccomp");
  void* got; pthread_join(thread, &got);
  return (long)got != 1;
}
static int test(void) {
  const char* names[] = {"write", "sendfile", "MSG_WAITALL", "recvmmsg", "splice"};
  int children[5], status;
  setrlimit(RLIMIT_CORE, &(struct rlimit){});
  for (int way = 0; way < 5; ++way) if ((children[way] = fork()) == 0) _exit(attempt(way));
  for (int way = 0; way < 5; ++way) waitpid(children[way], &status, 0), printf("%s %s\n", names[way], !status ? "ok" : WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "failed");
  return 0;
}
""", lambda said: said.count(" ok") == 5)
