#!/usr/bin/python3
# Status: fixed
"""A byte is unread in a ring. One thread forks, and the child executes a command that inherits the socket.

Another thread calls epoll_wait with a timeout of 0 meanwhile, and is told of nothing.

Control: the socket has FD_CLOEXEC.
"""
from rig.c_client import run

run(r"""
static volatile int done;
static void* forker(void* unused) {
  int child = fork();
  if (!child) execl("/bin/true", "true", NULL), _exit(0);
  waitpid(child, 0, 0), done = 1;
  return 0;
}
static int test(void) {
  int missed = 0;
  for (double end = now() + 5; now() < end && !missed;) {
    int s = warm(dial()), set = epoll_create1(EPOLL_CLOEXEC);
    if (!trigger) fcntl(s, F_SETFD, FD_CLOEXEC);
    struct epoll_event event = {EPOLLIN};
    epoll_ctl(set, EPOLL_CTL_ADD, s, &event), warm(s);
    write(s, "y", 1), epoll_wait(set, &event, 1, -1);
    pthread_t thread;
    done = 0, pthread_create(&thread, 0, forker, 0);
    while (!done) missed += epoll_wait(set, &event, 1, 0) == 0;
    pthread_join(thread, 0), close(set), close(s);
  }
  puts(missed ? "a wait missed the byte" : "every wait saw the byte");
  return 0;
}
""", lambda said: said == "every wait saw the byte", seconds=60)
