#!/usr/bin/python3
# Status: fixed
"""A read with MSG_WAITALL and a long write are half done as a filter for all threads goes in, which allows only the program's calls. The
rest of each was a recvmsg or a sendmsg. The process is stopped and continued before those have moved a byte, so the kernel makes them
again, and the filter kills it. The program ignores SIGPIPE.

Control: no stop.
"""
from rig.c_client import run

run(r"""
static int s, way;
static char big[30 << 20];
static void* transfer(void* unused) {
  if (way == 0) recv(s, big, 100, MSG_WAITALL);
  if (way == 1) write(s, big, sizeof big);
  if (way == 2) writev(s, (struct iovec[]){{big, 5}, {big, sizeof big}}, 2);
  if (way == 3) send(s, big, sizeof big, 0);
}
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_##name, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)
static int attempt(int ready) {
  s = warm(dial());
  setsockopt(s, SOL_SOCKET, SO_SNDBUF, &(int){16384}, sizeof(int));
  write(s, "x", 1), poll(&(struct pollfd){s, POLLIN}, 1, -1);
  write(s, "S", 1), usleep(50000);
  // So that the write's rest finds no room at all.
  if (way > 0) setsockopt(s, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &(int){1}, sizeof(int));
  pthread_t thread; pthread_create(&thread, 0, transfer, 0);
  sleep(1);
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(write), ALLOW(writev), ALLOW(sendto), ALLOW(recvfrom),
    ALLOW(clock_nanosleep), ALLOW(restart_syscall), ALLOW(futex), ALLOW(rt_sigprocmask), ALLOW(madvise), ALLOW(munmap), ALLOW(exit), ALLOW(exit_group),
    BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  if (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}))
    return puts("SETUP: seccomp");
  write(ready, "", 1), sleep(2), _exit(0);
}
static int test(void) {
  int children[4], ends[2], status;
  setrlimit(RLIMIT_CORE, &(struct rlimit){}), signal(SIGPIPE, SIG_IGN), pipe(ends);
  for (way = 0; way < 4; ++way) if ((children[way] = fork()) == 0) _exit(attempt(ends[1]));
  close(ends[1]);
  for (way = 0; way < 4; ++way) read(ends[0], &status, 1);
  for (way = 0; way < 4 && trigger; ++way) kill(children[way], SIGSTOP), usleep(100000), kill(children[way], SIGCONT);
  for (way = 0; way < 4; ++way) waitpid(children[way], &status, 0), puts(WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "lives");
  return 0;
}
""", lambda said: said == "lives; lives; lives; lives")
