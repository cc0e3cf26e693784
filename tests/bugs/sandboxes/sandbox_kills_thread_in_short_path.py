#!/usr/bin/python3
# Status: fixed
"""Four threads exchange bytes by write, poll, epoll_wait and read while a fifth installs a filter for all, which allows every call of theirs.
About one process in 150 is killed: eviction takes a thread whose note has a descriptor for one in a direct call, and does not wait for it.
But the short paths go on to make calls of their own under that note (finish_for_others: mmap; free_file: getsockopt).

Three launchers try for 60 s, or until the first death. Control: no filter.
"""
from rig.c_client import run

run(r"""
enum { kThreads = 4 };
static volatile int stop, ready;
static void* talk(void* number) {
  int s = warm(dial()), way = (long)number % 3, set;
  if (way == 2) epoll_ctl(set = epoll_create1(0), EPOLL_CTL_ADD, s, &(struct epoll_event){EPOLLIN});
  __sync_fetch_and_add(&ready, 1);
  for (char c = 'x'; !stop; usleep(300)) {
    write(s, &c, 1);
    if (way == 1) poll(&(struct pollfd){s, POLLIN}, 1, 3000);
    if (way == 2) epoll_wait(set, &(struct epoll_event){}, 1, 3000);
    read(s, &c, 1);
  }
}
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_##name, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)
static int once(void) {
  pthread_t threads[kThreads];
  for (long k = 0; k < kThreads; ++k) pthread_create(threads + k, 0, talk, (void*)k);
  while (ready < kThreads) usleep(1000);
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(read), ALLOW(write), ALLOW(poll), ALLOW(epoll_wait),
    ALLOW(clock_nanosleep), ALLOW(futex), ALLOW(rt_sigprocmask), ALLOW(rt_sigreturn), ALLOW(madvise), ALLOW(munmap), ALLOW(exit),
    ALLOW(exit_group), BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (trigger && syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}))
    return puts("SETUP: seccomp");
  usleep(3000), stop = 1;
  for (int k = 0; k < kThreads; ++k) pthread_join(threads[k], 0);
  return 0;
}
static int test(void) {
  setrlimit(RLIMIT_CORE, &(struct rlimit){});
  volatile struct { int runs, deaths; }* count = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const double end = now() + (getenv("LD_PRELOAD") ? 60 : 2);
  for (int launcher = 0; launcher < 3; ++launcher) {
    if (fork()) continue;
    for (int status; now() < end && !count->deaths; ++count->runs) {
      if (!fork()) _exit(once());
      wait(&status);
      if (WIFSIGNALED(status)) ++count->deaths, puts(strsignal(WTERMSIG(status)));
    }
    _exit(0);
  }
  while (wait(0) > 0) {}
  return printf("%d of %d killed\n", count->deaths, count->runs), 0;
}
""", lambda said: said.startswith("0 of"), seconds=90)
