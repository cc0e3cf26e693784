#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel, backstop
"""A thread blocks every signal by an unseen call, so the backstop cannot tell of its unseen `dup2` onto a socket on rings.
The next write goes to the old peer.

Control: both calls go through libc.
"""
from scenarios.unseen_descriptors import run_steps

run_steps(r"""
static void steps(void) {
  long (*own_mask)(long, void*, void*);  // mov $8, %r10d; mov $SYS_rt_sigprocmask, %eax; syscall; ret
  memcpy(ffi_closure_alloc(64, (void**)&own_mask), "\x41\xba\x08\0\0\0\xb8\x0e\0\0\0\x0f\x05\xc3", 14);
  long all = -1;
  struct epoll_event event = {EPOLLIN};
  int set = epoll_create1(0);
  for (int round = 0; round < 5; ++round) {
    begin(), epoll_ctl(set, EPOLL_CTL_ADD, s, &event), epoll_wait(set, &event, 1, 0);
    trigger ? own_mask(SIG_BLOCK, &all, 0) : syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all, 0, 8);
    call(SYS_dup2, ends[1], s), write(s, "new file", 8), check("the pipe", ends[0], "new file");
    trigger ? own_mask(SIG_UNBLOCK, &all, 0) : syscall(SYS_rt_sigprocmask, SIG_UNBLOCK, &all, 0, 8);
  }
}
""")
