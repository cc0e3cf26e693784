#!/usr/bin/python3
# Status: fixed
"""A byte is unread in a ring. One thread calls epoll_wait with a timeout of 0 while another forks, and is told of nothing.

Control: the fork comes after the waits.
"""
from rig.c_client import run

run(r"""
static volatile int go, done;
static void* forker(void* unused) {
  while (!go) usleep(20);
  int child = fork();
  if (!child) _exit(0);
  done = 1, waitpid(child, 0, 0);
  return 0;
}
static int test(void) {
  int missed = 0;
  for (double end = now() + 8; now() < end && !missed;) {
    int s = warm(dial()), set = epoll_create1(0);
    struct epoll_event event = {EPOLLIN};
    epoll_ctl(set, EPOLL_CTL_ADD, s, &event), warm(s), epoll_wait(set, &event, 1, 0);
    write(s, "y", 1);
    for (int unread = 0; !unread; usleep(50)) ioctl(s, FIONREAD, &unread);
    pthread_t forking;
    usleep(1000), go = done = 0, pthread_create(&forking, 0, forker, 0), go = trigger, usleep(rand() % 100);
    for (int i = 0; trigger ? !done : i < 500; ++i) missed += epoll_wait(set, &event, 1, 0) == 0;
    go = 1, pthread_join(forking, 0);
    char byte;
    recv(s, &byte, 1, 0), close(set), close(s);
  }
  puts(missed ? "a wait missed the byte" : "every wait saw the byte");
  return 0;
}
""", lambda said: said == "every wait saw the byte", seconds=60)
