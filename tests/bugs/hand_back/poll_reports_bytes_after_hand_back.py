#!/usr/bin/python3
# Status: fixed
"""One thread polls a socket and reads it. Another calls system(), whose command inherits the socket while a byte is unread.

The first thread reads the byte. Its next poll says POLLIN again, though nothing is there, so a blocking read would hang.

Control: the socket has FD_CLOEXEC.
"""
from rig.c_client import run

run(r"""
static volatile int done;
static void* spawner(void* unused) { system("true"), done = 1; return 0; }
static int test(void) {
  int false_reports = 0;
  for (double end = now() + 5; now() < end && !false_reports;) {
    int s = warm(dial());
    if (!trigger) fcntl(s, F_SETFD, FD_CLOEXEC);
    struct pollfd entry = {s, POLLIN};
    write(s, "y", 1), poll(&entry, 1, -1);
    pthread_t thread;
    done = 0, pthread_create(&thread, 0, spawner, 0), usleep(rand() % 1500);
    char byte;
    while (!done)
      if (poll(&entry, 1, 0) == 1 && recv(s, &byte, 1, MSG_DONTWAIT) < 0 && errno == EAGAIN) ++false_reports;
    pthread_join(thread, 0), close(s);
  }
  puts(false_reports ? "poll said POLLIN with nothing to read" : "every POLLIN had a byte");
  return 0;
}
""", lambda said: said == "every POLLIN had a byte")
