#!/usr/bin/python3
# Status: fixed
"""No fault. A socket has an unread ring byte and its peer's FIN. A thread calls system(), whose command inherits it.

Just then an edge-triggered loop is told EPOLLIN without EPOLLRDHUP, and makes a short read. No other event follows, so a
loop that takes a short read to have emptied the socket, as nginx and Tokio do, waits for ever.

Control: the socket has FD_CLOEXEC.
"""
from rig import c_client as rig

rig.SERVER = rig.SERVER.replace('c.sendall(b"." * 2000000)', 'c.sendall(b".")')
rig.run(r"""
static volatile int done;
static void* spawner(void* unused) { system("true"), done = 1; return 0; }
static int test(void) {
  int lost = 0, tries = 0;
  for (double end = now() + 5; now() < end && !lost; ++tries) {
    int s = warm(dial()), set = epoll_create1(EPOLL_CLOEXEC), has_ended = 0;
    if (!trigger) fcntl(s, F_SETFD, FD_CLOEXEC);
    struct epoll_event event = {EPOLLIN | EPOLLRDHUP | EPOLLET};
    struct pollfd entry = {s, POLLRDHUP};
    write(s, "F", 1), poll(&entry, 1, -1), epoll_ctl(set, EPOLL_CTL_ADD, s, &event);
    pthread_t thread;
    done = 0, pthread_create(&thread, 0, spawner, 0);
    while (!done && poll(&entry, 1, 0) == 1 && entry.revents == POLLRDHUP);  // Only finds the moment.
    int events = 0;
    do events |= epoll_wait(set, &event, 1, 0) == 1 ? event.events : 0;
    while (!done);
    char bytes[100];
    do has_ended = events && (recv(s, bytes, sizeof bytes, MSG_DONTWAIT) == 0 || (events & EPOLLRDHUP));
    while (!has_ended && (events = epoll_wait(set, &event, 1, 2000) == 1 ? event.events : 0));
    lost = !has_ended;
    pthread_join(thread, 0), close(s), close(set);
  }
  if (lost) printf("no event told of the end of file in try %d\n", tries);
  else puts("every end of file was reported");
  return 0;
}
""", lambda said: said == "every end of file was reported")
