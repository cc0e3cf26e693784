#!/usr/bin/python3
# Status: fixed
"""One thread polls a long list with a timeout of 0, and every entry is ready. Another calls system(), whose command inherits
200 other sockets with unread ring bytes.

The poll looks again after each hand-back, and the next one comes during that look. So it goes on for as long as they do.

Control: those sockets have FD_CLOEXEC.
"""
from rig.c_client import run

run(r"""
enum { kInherited = 200, kEntries = 16000 };
static struct pollfd entries[kEntries];
static volatile int done;
static void* spawner(void* unused) { system("true"), done = 1; return 0; }
// A busy machine does not add to this.
static double own_time(void) { struct timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static double time_poll(void) {
  double began = own_time();
  if (poll(entries, kEntries, 0) != kEntries) puts("a poll missed the byte"), exit(0);
  return own_time() - began;
}
static int with_unread_byte(void) {
  int s = warm(dial());
  write(s, "y", 1), poll(&(struct pollfd){s, POLLIN}, 1, -1);
  return s;
}
static int test(void) {
  if (setrlimit(RLIMIT_NOFILE, &(struct rlimit){kEntries, kEntries})) puts("SETUP: too few descriptors"), exit(2);
  // A fork saves the byte, which makes each entry slow to look at.
  int polled = with_unread_byte();
  fcntl(polled, F_SETFD, FD_CLOEXEC);
  if (!fork()) _exit(0);
  wait(0);
  for (int i = 0; i < kEntries; ++i) entries[i] = (struct pollfd){polled, POLLIN};
  for (int i = 0; i < kInherited; ++i) fcntl(with_unread_byte(), F_SETFD, trigger ? 0 : FD_CLOEXEC);
  double usual = (time_poll() + time_poll()) / 2, longest = 0;
  pthread_t thread;
  for (pthread_create(&thread, 0, spawner, 0); !done;) {
    double took = time_poll();
    if (took > longest) longest = took;
  }
  if (longest < 0.05 || longest < 10 * usual) puts("no poll waited for the command");
  else printf("a poll ran for %.3f s instead of %.3f s\n", longest, usual);
  return 0;
}
""", lambda said: said == "no poll waited for the command", seconds=60)
