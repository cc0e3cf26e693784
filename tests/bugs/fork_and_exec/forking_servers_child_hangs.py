#!/usr/bin/python3
# Status: fixed
"""The commonest form of forked_worker_misses_one_shot_event.py: the parent only has a LISTENER in an epoll set. Its child closes that,
connects to a backend, and has one thread in poll while another writes. The poll misses an answer that lies in the ring. (B4, D4)

Control: the listener is not in an epoll set.
"""
from rig.c_client import run

run(r"""
static int s; static volatile int answers;
static void* reader(void* unused) { char c; while (poll(&(struct pollfd){s, POLLIN}, 1, -1) == 1 && read(s, &c, 1) == 1) ++answers; return 0; }
static int test(void) {
  int listener = socket(AF_INET, SOCK_STREAM, 0), set = epoll_create1(0), status;
  listen(listener, 1);
  if (trigger) epoll_ctl(set, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN});
  if (fork()) return wait(&status), 0;
  close(listener), close(set);
  for (int connection = 0; connection < 10; ++connection) {
    pthread_t thread;
    s = dial(), answers = 0;
    pthread_create(&thread, 0, reader, 0);
    for (int i = 0, before = -1; i < 60; ++i) {
      // The first connection's later requests come slowly for as long as a busy machine holds the agent up.
      if (getenv("LD_PRELOAD") && connection == 0 && i >= 30 && segments(s) != before) usleep(200000);
      before = segments(s);
      usleep(3000), write(s, "x", 1);
      for (double end = now() + 8; answers <= i; usleep(500))
        if (now() > end) { int unread; ioctl(s, FIONREAD, &unread); printf("poll sleeps for 8 s on %d unread byte\n", unread); _exit(0); }
    }
    shutdown(s, SHUT_WR), pthread_join(thread, 0), close(s);
  }
  puts("600 answers");
  return 0;
}
""", lambda said: said == "600 answers")
