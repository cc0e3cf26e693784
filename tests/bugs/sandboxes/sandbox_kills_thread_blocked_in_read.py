#!/usr/bin/python3
# Status: fixed
"""A program starts its reader thread and then sandboxes itself with an allow-list for all threads (SECCOMP_FILTER_FLAG_TSYNC).
The reader is still inside the guest, which goes on making calls of its own (ppoll and others), so the filter kills the process.

Control: the reader starts its read after the filter is in.
"""
from rig.c_client import run

run(r"""
static int s; static volatile int go;
static void* reader(void* unused) { while (!go) usleep(1000); char c = 0; long n = read(s, &c, 1); return (void*)(n == 1 ? (long)c : '?'); }
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_##name, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)
static int test(void) {
  s = warm(dial());
  pthread_t thread; void* got;
  go = trigger;
  pthread_create(&thread, 0, reader, 0);
  usleep(200000);
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(read), ALLOW(write), ALLOW(close), ALLOW(futex),
    ALLOW(clock_nanosleep), ALLOW(rt_sigprocmask), ALLOW(madvise), ALLOW(munmap), ALLOW(exit), ALLOW(exit_group),
    BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}))
    return puts("SETUP: seccomp");
  go = 1;
  usleep(200000);
  write(s, "y", 1);
  pthread_join(thread, &got);
  printf("the reader got %c\n", (int)(long)got);
  return 0;
}
""", lambda said: said == "the reader got y")
