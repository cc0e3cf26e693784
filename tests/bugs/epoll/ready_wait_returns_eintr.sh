#!/bin/bash
# Status: fixed
# Prints: of 300000 waits, 0 failed in epoll_wait and 0 in poll
#
# With a ring connection and a busy signal handler (a profiler's timer), epoll_wait and poll return EINTR
# although a descriptor has been ready since before the call. The kernel never does: it reports the
# descriptor.
#
# `control` sets no timer.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >wait.c <<'END'
#include <arpa/inet.h>
#include <linux/tcp.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/time.h>
#include <unistd.h>
static void on_tick(int signal) {}
int main(void) {
  struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof at;
  int listener = socket(AF_INET, SOCK_STREAM, 0), ends[2];
  char byte = 0;
  if (bind(listener, (void *)&at, size) || listen(listener, 1) || getsockname(listener, (void *)&at, &size)) return 2;
  if (fork() == 0) {
    for (int s = accept(listener, 0, 0); read(s, &byte, 1) > 0;) write(s, &byte, 1);
    return 0;
  }
  int s = socket(AF_INET, SOCK_STREAM, 0), set = epoll_create1(0), in_epoll = 0, in_poll = 0;
  if (connect(s, (void *)&at, size) || pipe(ends)) return 2;
  for (int i = 0; i < 5000; ++i) {
    struct tcp_info before, after;
    getsockopt(s, IPPROTO_TCP, TCP_INFO, &before, &(socklen_t){sizeof before});
    write(s, &byte, 1), read(s, &byte, 1);
    getsockopt(s, IPPROTO_TCP, TCP_INFO, &after, &(socklen_t){sizeof after});
    if (getenv("LD_PRELOAD") && i >= 4970 && after.tcpi_data_segs_in != before.tcpi_data_segs_in) usleep(200000);
  }
  struct epoll_event event = {EPOLLIN | EPOLLOUT};
  epoll_ctl(set, EPOLL_CTL_ADD, s, &event);
  signal(SIGALRM, on_tick);
  if (!CONTROL) setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
  for (int i = 0; i < 300000; ++i) {
    in_epoll += epoll_wait(set, &event, 1, -1) < 0;
    in_poll += poll((struct pollfd[]){{s, POLLIN}, {ends[1], POLLOUT}}, 2, -1) < 0;
  }
  printf("of 300000 waits, %d failed in epoll_wait and %d in poll\n", in_epoll, in_poll);
}
END
gcc -w -DCONTROL=$control wait.c -o wait || exit 2
compare ./wait
exit $result
