#!/usr/bin/python3
# Status: fixed
"""As sandbox_kills_thread_blocked_in_read.py, for threads that block every signal and sleep in poll, select, epoll_wait, recvmsg and
accept. Each must end as it would have, with no EINTR and no call of the guest's under the filter.

Control: no filter.
"""
from rig.c_client import run

run(r"""
enum { kWays = 5 };
static int s[kWays], set, listener;
static void* wait_by(void* way) {
  sigset_t all; sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, 0);
  int own = s[(long)way]; char c; fd_set in; FD_ZERO(&in); FD_SET(own, &in);
  switch ((long)way) {
    case 0: return (void*)(long)poll(&(struct pollfd){own, POLLIN}, 1, 60000);
    case 1: return (void*)(long)pselect(own + 1, &in, 0, 0, 0, &all);
    case 2: return (void*)(long)epoll_wait(set, &(struct epoll_event){}, 1, -1);
    case 3: return (void*)recvmsg(own, &(struct msghdr){.msg_iov = &(struct iovec){&c, 1}, .msg_iovlen = 1}, 0);
    default: return (void*)(long)(accept(listener, 0, 0) >= 0);
  }
}
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_##name, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)
static int test(void) {
  for (int way = 0; way < 4; ++way) s[way] = warm(dial());
  s[4] = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in own = {AF_INET, htons(7001), {htonl(INADDR_LOOPBACK)}};
  listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  if (bind(listener, (void*)&own, sizeof own) || listen(listener, 1)) return puts("SETUP: listen");
  epoll_ctl(set = epoll_create1(0), EPOLL_CTL_ADD, s[2], &(struct epoll_event){EPOLLIN});
  pthread_t threads[kWays];
  for (long way = 0; way < kWays; ++way) pthread_create(threads + way, 0, wait_by, (void*)way);
  usleep(500000);
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), ALLOW(poll), ALLOW(pselect6), ALLOW(epoll_wait), ALLOW(recvmsg),
    ALLOW(accept), ALLOW(connect), ALLOW(write), ALLOW(futex), ALLOW(rt_sigprocmask), ALLOW(madvise), ALLOW(munmap), ALLOW(exit),
    ALLOW(exit_group), BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (trigger && syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}))
    return puts("SETUP: seccomp");
  for (int way = 0; way < 4; ++way) write(s[way], "y", 1);
  connect(s[4], (void*)&own, sizeof own);
  for (int way = 0; way < kWays; ++way) { void* got; pthread_join(threads[way], &got); printf("%ld\n", (long)got); }
  return 0;
}
""", lambda said: said == "1; 1; 1; 1; 1")
