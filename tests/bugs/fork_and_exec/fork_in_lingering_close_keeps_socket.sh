#!/bin/bash
# Status: fixed
# Ringless: It checks what the library does to a process and its children, with or without rings.
# Prints: every peer got its end of file
#
# One thread closes lingering connections, while another forks workers. Each worker closes every descriptor at once.
#
# `control` does not set SO_LINGER.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >server.c <<'END'
#define _GNU_SOURCE
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
enum { kCount = 100, kWorkers = 3 };
static int own[kCount], peers[kCount];
static _Atomic int has_begun;
static void *close_all(void *unused) {
  for (int each = 0; each < kCount; ++each) has_begun = 1, close(own[each]);
}
int main(void) {
  struct sockaddr_in place = {AF_INET, 0, htonl(INADDR_LOOPBACK)};
  int listener = socket(AF_INET, SOCK_STREAM, 0), ready[2], silent = 0;
  bind(listener, &place, sizeof place), listen(listener, 9), getsockname(listener, &place, &(socklen_t){sizeof place});
  pipe(ready);
  for (int round = 0; round < 100 && !silent; ++round) {
    for (int each = 0; each < kCount; ++each) {
      connect(peers[each] = socket(AF_INET, SOCK_STREAM, 0), &place, sizeof place);
      own[each] = accept(listener, 0, 0);
      setsockopt(own[each], SOL_SOCKET, SO_LINGER, &(struct linger){!CONTROL, 5}, sizeof(struct linger));
      shutdown(peers[each], SHUT_WR);  // so that the FIN is acknowledged at once
    }
    pthread_t closer;
    pid_t workers[kWorkers];
    for (int each = 0; each < kWorkers; ++each) {
      if (each == 1)
        for (has_begun = 0, pthread_create(&closer, 0, close_all, 0); !has_begun;) continue;
      if ((workers[each] = fork()) == 0) dup2(ready[1], 1), closefrom(3), write(1, "", 1), pause();
    }
    pthread_join(closer, 0);
    for (int each = 0; each < kWorkers; ++each) read(ready[0], &(char){0}, 1);
    for (int each = 0; each < kCount; ++each)
      silent |= !poll(&(struct pollfd){peers[each], POLLIN}, 1, 3000), close(peers[each]);
    for (int each = 0; each < kWorkers; ++each)
      if (workers[each] > 0) kill(workers[each], SIGKILL), wait(0);
  }
  puts(silent ? "a peer got no end of file" : "every peer got its end of file");
}
END
gcc -w -pthread -DCONTROL=$control server.c -o server || exit 2
seconds=120
compare ./server
exit $result
