#!/usr/bin/python3
# Status: open
# Fault: A program blocks every signal and then replaces a socket on rings, both by jumps to a `syscall` inside libc. Even under the backstop, its writes of the next 4 ms go to the old peer.
# Harm: bytes
# Rank: 90
# Why: Only a system call in every use of a ring could notice.
# Needs: debian-kernel, backstop
"""A program with no code generator makes two calls by the `syscall` in libc's getppid. One blocks every signal, so the backstop
cannot tell of the other, a `dup2` onto a socket on rings. The next write goes to the old peer.

Control: both calls go through libc's own functions.
"""
from rig.c_client import run

run(r"""
static void* site;
static long call(long number, long a, long b) {
  if (!trigger) return syscall(number, a, b, 0, 8);
  register long size asm("r10") = 8;
  asm volatile("sub $128, %%rsp; call *%5; add $128, %%rsp" : "+a"(number) : "D"(a), "S"(b), "d"(0), "r"(size), "r"(site) : "rcx", "r11", "memory");
  return number;
}
static int test(void) {
  long all = -1;
  int lost = 0, ends[2];
  if (!(site = memmem(getppid, 32, "\x0f\x05\xc3", 3))) puts("SETUP: no syscall in getppid"), exit(2);
  for (int round = 0; round < 10; ++round) {
    pipe2(ends, O_NONBLOCK);
    int s = warm(dial());
    call(SYS_rt_sigprocmask, SIG_BLOCK, (long)&all), call(SYS_dup2, ends[1], s);
    write(s, "new file", 8), lost += read(ends[0], (char[8]){}, 8) != 8;
    call(SYS_rt_sigprocmask, SIG_UNBLOCK, (long)&all);
  }
  printf("%d writes went astray\n", lost);
  return 0;
}
""", lambda said: said == "0 writes went astray", seconds=200)
