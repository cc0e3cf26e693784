#!/usr/bin/python3
# Status: fixed
"""A thread sleeps in a write that is half done as a filter arrives, and so goes on sleeping in the guest's ppoll. The process is then stopped and
continued. The kernel makes the ppoll again, this time under the filter, which allows only the program's calls and kills it.

Control: no stop.
"""
from rig.c_client import run

run(r"""
static int s;
static char big[30 << 20];
static void* send_all(void* unused) { write(s, big, sizeof big); }
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_##name, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)
static int test(void) {
  setrlimit(RLIMIT_CORE, &(struct rlimit){});
  int child = fork(), status;
  if (child) {
    sleep(3);
    if (trigger) kill(child, SIGSTOP), usleep(100000), kill(child, SIGCONT);
    wait(&status);
    return puts(WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "lives"), 0;
  }
  s = warm(dial());
  write(s, "S", 1), usleep(50000);
  pthread_t thread; pthread_create(&thread, 0, send_all, 0);
  usleep(500000);
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(write), ALLOW(clock_nanosleep), ALLOW(restart_syscall), ALLOW(futex),
    ALLOW(rt_sigprocmask), ALLOW(madvise), ALLOW(munmap), ALLOW(exit), ALLOW(exit_group), BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}))
    return puts("SETUP: seccomp");
  sleep(4), _exit(0);
}
""", lambda said: said == "lives")
