#!/usr/bin/python3
# Status: fixed
"""Threads are in the middle of a recvmmsg and of a long write when the program installs a filter that allows everything. Each peer then
resets its connection. A later step of the call takes the error, and the guest held it for a next call that it no longer sees. So neither
the call nor the next read gave the reset. A write's step takes it only if it comes just then, so strace holds each step up.

Control: no filter.
"""
from rig import c_client as rig

rig.SERVER = rig.SERVER.replace("time.sleep(1000)", """
                time.sleep(3)
                c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1] + [0] * 7))
                if data[:2] != b"S!": c.recv(1 << 24)
                time.sleep(0.1)
                break""")
rig.run(r"""
static int s[2]; static char big[64 << 20];
static void* transfer(void* writes) {
  int own = s[(long)writes]; char c[2];
  struct mmsghdr messages[] = {{{.msg_iov = &(struct iovec){c, 1}, .msg_iovlen = 1}}, {{.msg_iov = &(struct iovec){c + 1, 1}, .msg_iovlen = 1}}};
  if (!writes) write(own, "x", 1), poll(&(struct pollfd){own, POLLIN}, 1, -1);
  write(own, "S!", writes ? 1 : 2), usleep(100000);
  long result = writes ? write(own, big, sizeof big) : recvmmsg(own, messages, 2, 0, 0);
  if (result > 0) result = read(own, c, 1);
  return result < 0 ? (void*)strerrorname_np(errno) : "a clean end of file";
}
static int test(void) {
  if (!getenv("IS_TRACED")) {
    char self[4096] = {};
    readlink("/proc/self/exe", self, sizeof self - 1), setenv("IS_TRACED", "1", 1);
    execlp("strace", "strace", "-Dfqq", "-o/dev/null", "-einject=sendmsg:delay_enter=300ms", self, address, trigger ? "1" : "0", NULL);
    return puts("SETUP: strace");
  }
  pthread_t threads[2]; void* said;
  for (int index = 0; index < 2; ++index) s[index] = warm(dial()), setsockopt(s[index], SOL_SOCKET, SO_SNDBUF, &(int){16384}, sizeof(int));
  for (long index = 0; index < 2; ++index) pthread_create(threads + index, 0, transfer, (void*)index);
  sleep(2);
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  if (trigger && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){1, &allow})) return puts("SETUP: seccomp");
  for (int index = 0; index < 2; ++index) pthread_join(threads[index], &said), puts(said);
  return 0;
}
""", lambda said: said == "ECONNRESET; ECONNRESET", seconds=60)
