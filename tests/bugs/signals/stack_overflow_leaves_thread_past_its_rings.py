#!/usr/bin/python3
# Status: fixed
"""A program catches its own stack overflow (SIGSEGV on a sigaltstack, then siglongjmp), as users of libsigsegv do.
If the overflow falls in the frame that the guest builds on the program's stack, the thread keeps its note for good. Every later
call of that thread then goes straight to the kernel, past unread ring bytes, with no error.

Control: the recursion makes no system call.
"""
from rig.c_client import run

run(r"""
static sigjmp_buf back; static int s;
static void overflow(int n) { siglongjmp(back, 1); }
static int recurse(int depth) {
  volatile char frame[32]; int on; socklen_t size = sizeof on;
  if (trigger) getsockopt(s, SOL_SOCKET, SO_KEEPALIVE, &on, &size);
  return recurse(depth + 1) + frame[0];
}
static int test(void) {
  s = warm(dial());
  stack_t stack = {malloc(1 << 20), 0, 1 << 20};
  sigaltstack(&stack, 0);
  sigaction(SIGSEGV, &(struct sigaction){.sa_handler = overflow, .sa_flags = SA_ONSTACK}, 0);
  write(s, "F", 1); usleep(300000);
  if (!sigsetjmp(back, 1)) recurse(0);
  setsockopt(s, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){5}, sizeof(struct timeval));
  static char got[65536]; int at = 0, n;
  while ((n = read(s, got, sizeof got)) > 0) at += n;
  printf("read %d bytes, then %s\n", at, n ? strerror(errno) : "end of file");
  return 0;
}
""", lambda said: said == "read 2000000 bytes, then end of file")
