// sleeper ADDRESS CALL: talks until its input has a line, and then sleeps in CALL, which knows nothing of its
// connection. It prints what the call returned, and when it began and ended.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#include <xmmintrin.h>

enum { kSeconds = 4, kPort = 7000, kFutexWait = 0, kRoundsUp = 0x4000 };

static char bytes[1 << 20];
static int ends[2];

static long now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void* serve_late(void* unused) {
  sleep(kSeconds);
  if (write(ends[1], "b", 1) != 1) abort();
  recv(ends[1], bytes, sizeof bytes, MSG_WAITALL);
  return unused;
}

static long sleep_in(const char* call) {
  const struct timespec time = {kSeconds, 0};
  struct timeval limit = {kSeconds, 0};
  struct epoll_event event = {EPOLLIN, {0}};
  sigset_t all;
  memset(&all, 0xff, sizeof all);
  const int set = epoll_create1(0);
  epoll_ctl(set, EPOLL_CTL_ADD, ends[0], &event);
  if (strcmp(call, "nanosleep") == 0) return nanosleep(&time, NULL);
  if (strcmp(call, "poll") == 0) return poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, kSeconds * 1000);
  if (strcmp(call, "select") == 0) return select(0, NULL, NULL, NULL, &limit);
  if (strcmp(call, "futex") == 0) return syscall(SYS_futex, &(int){0}, kFutexWait, 0, &time);
  if (strcmp(call, "epoll") == 0) return epoll_wait(set, &event, 1, kSeconds * 1000);
  if (strcmp(call, "masked_epoll") == 0) return epoll_pwait(set, &event, 1, kSeconds * 1000, &all);
  if (strcmp(call, "sigtimedwait") == 0) return sigtimedwait(&(sigset_t){0}, NULL, &time);
  if (strcmp(call, "timed_read") == 0) {
    setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
    return read(ends[0], bytes, 1);
  }
  pthread_create(&(pthread_t){0}, NULL, serve_late, NULL);
  if (strcmp(call, "write") == 0) return write(ends[0], bytes, sizeof bytes);
  return write(ends[1], "a", 1) == 1 ? recv(ends[0], bytes, 2, MSG_WAITALL) : -1;
}

static void exchange(int connection) {
  char byte = 0;
  if (write(connection, "x", 1) != 1 || read(connection, &byte, 1) != 1 || byte != 'x') abort();
}

int main(int count, char** words) {
  if (count != 3) return 2;
  const struct sockaddr_in peer = {AF_INET, htons(kPort), {inet_addr(words[1])}, {0}};
  const int connection = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(connection, (const struct sockaddr*)&peer, sizeof peer) != 0) abort();
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  while (poll(&(struct pollfd){STDIN_FILENO, POLLIN, 0}, 1, 5) == 0) exchange(connection);
  _mm_setcsr(_mm_getcsr() | kRoundsUp);
  dprintf(STDOUT_FILENO, "asleep\n");
  const long began = now_ms();
  const long result = sleep_in(words[2]);
  const long outcome = result < 0 ? -errno : result;
  printf("%ld %ld %ld\n", outcome, began, now_ms());
  exchange(connection);
  // With threads, glibc's setuid uses the agent's signal.
  return (_mm_getcsr() & kRoundsUp) == 0 || setuid(getuid()) != 0;
}
