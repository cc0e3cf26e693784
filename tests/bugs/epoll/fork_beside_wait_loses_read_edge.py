#!/usr/bin/python3
# Status: fixed
"""A thread forks while another asks whether a ring has bytes. The edge-triggered watch never reports them.

Each round stops the forking thread at a later fcntl. The waiting thread, which is in its wait before the bytes
come, is stopped at the end of its first.
Control: the forking thread is not stopped.
"""
from rig.c_client import TRACER, run

run(TRACER + r"""
static int set;
static volatile struct { int thread, stops, allowed; }* held;
// Stops the waiter as it enters epoll_wait, and again at the end of its next fcntl.
static void start_waiters_tracer(void) {
  held = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (fork()) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL), closefrom(0);
  while (!held->thread) usleep(1000);
  ptrace(PTRACE_SEIZE, held->thread, 0, 0), ptrace(PTRACE_INTERRUPT, held->thread, 0, 0);
  struct user_regs_struct r;
  while (held->stops < 3 && waitpid(held->thread, 0, __WALL) > 0 && !ptrace(PTRACE_GETREGS, held->thread, 0, &r)) {
    held->stops += held->stops == 0 || (held->stops == 1 ? r.orig_rax == SYS_epoll_wait : r.orig_rax == SYS_fcntl && r.rax != -ENOSYS);
    while (held->allowed < held->stops) usleep(1000);
    if (held->stops < 3) ptrace(PTRACE_SYSCALL, held->thread, 0, 0);
  }
  _exit(0);
}
static void run_waiter_to(int stop) {
  held->allowed = stop - 1;
  for (double end = now() + 0.2; held->stops < stop && now() < end;) usleep(1000);
}
static void* forker(void* unused) {
  be_traced();
  if (!fork()) _exit(0);
  return 0;
}
static void* waiter(void* unused) {
  struct epoll_event event = {0};
  for (held->thread = gettid(); !held->stops;) usleep(1000);
  return (void*)(long)(epoll_wait(set, &event, 1, 10000) == 1 && (event.events & EPOLLIN));
}
static int is_reported(int nth) {
  start_tracer(SYS_fcntl, nth), start_waiters_tracer();
  int s = warm(dial());
  struct epoll_event event = {EPOLLIN | EPOLLET};
  epoll_ctl(set = epoll_create1(0), EPOLL_CTL_ADD, s, &event);
  warm(s), epoll_wait(set, &event, 1, 0);
  pthread_t forking, waiting;
  void* result;
  pthread_create(&waiting, 0, waiter, 0), run_waiter_to(2);
  write(s, "x", 1), usleep(50000);
  tracer->go = !trigger;
  pthread_create(&forking, 0, forker, 0), is_stopped_within(0.2);
  run_waiter_to(3);
  tracer->go = 1, usleep(100000), held->allowed = 3;
  pthread_join(waiting, &result), pthread_join(forking, 0);
  close(set), close(s);
  while (wait(0) > 0) {}
  return result != 0;
}
static int test(void) {
  for (int nth = 1; nth <= 6; ++nth)
    if (!is_reported(nth)) return printf("no edge after a stop at fcntl %d\n", nth), 0;
  puts("every edge came");
  return 0;
}
""", lambda said: said == "every edge came", seconds=60)
