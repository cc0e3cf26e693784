#!/usr/bin/python3
# Status: fixed
"""A thread has two POSIX timers with one standard signal (SIGEV_THREAD_ID), and tells them apart by si_value. The kernel queues each
timer's signal separately. If both expire while the thread is blocked on a socket, the guest holds the first by sending it again with
rt_tgsigqueueinfo, which the kernel drops since the second is pending. That timer's handler never runs.

Control: the thread waits in nanosleep.
"""
from rig.c_client import run

run(r"""
static volatile int fired[2];
static void expired(int n, siginfo_t* info, void* context) { ++fired[info->si_value.sival_int]; }
static int test(void) {
  int s = warm(dial()); char c; timer_t timers[2];
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = expired, .sa_flags = SA_SIGINFO}, 0);
  for (int i = 0; i < 2; ++i) {
    struct sigevent event = {.sigev_value = {i}, .sigev_signo = SIGALRM, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();
    timer_create(CLOCK_MONOTONIC, &event, timers + i);
  }
  for (int round = 0; round < 10; ++round) {
    double at = now() + 0.1;
    for (int i = 0; i < 2; ++i) timer_settime(timers[i], TIMER_ABSTIME, &(struct itimerspec){{0}, {at, (at - (long)at) * 1e9}}, 0);
    trigger ? read(s, &c, 1) : sleep(1);
    usleep(50000);
  }
  printf("the timers fired %d and %d times\n", fired[0], fired[1]);
  return 0;
}
""", lambda said: said == "the timers fired 10 and 10 times")
