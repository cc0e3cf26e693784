#!/usr/bin/python3
# Open, now and then: the poll must come while the agent refills the socket.
"""A socket's send buffer is full for good, and a byte is unread. One thread polls it for room while another calls system().

poll says POLLOUT, and the write that follows gives EAGAIN. A blocking write would hang.

Control: the socket has FD_CLOEXEC.
"""
from rig import run

run(r"""
static volatile int done;
static char bytes[100000];
static void* spawner(void* unused) { system("true"), done = 1; return 0; }
static int test(void) {
  int false_reports = 0, size = 100000;
  memset(bytes, 'S', sizeof bytes);
  for (double end = now() + 5; now() < end && !false_reports;) {
    int s = warm(dial());
    if (!trigger) fcntl(s, F_SETFD, FD_CLOEXEC);
    setsockopt(s, SOL_SOCKET, SO_SNDBUF, &size, sizeof size);
    struct pollfd entry = {s, POLLIN};
    write(s, "y", 1), poll(&entry, 1, -1), entry.events = POLLOUT;
    for (int quiet = 0; quiet < 3; usleep(30000))
      for (++quiet; send(s, bytes, sizeof bytes, MSG_DONTWAIT) > 0;) quiet = 0;
    pthread_t thread;
    done = 0, pthread_create(&thread, 0, spawner, 0);
    while (!done)
      if (poll(&entry, 1, 1) == 1 && send(s, bytes, sizeof bytes, MSG_DONTWAIT) < 0 && errno == EAGAIN) ++false_reports;
    pthread_join(thread, 0), close(s);
  }
  puts(false_reports ? "poll said POLLOUT with no room" : "every POLLOUT had room");
  return 0;
}
""", lambda said: said == "every POLLOUT had room")
