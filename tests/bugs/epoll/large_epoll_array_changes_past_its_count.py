#!/usr/bin/python3
# Status: fixed
"""A large array of epoll_wait ends in a read-only page, or becomes read-only during the sleep. Nothing may change past the
count, and the edges that did not fit must come with the next wait.

Control: the socket is not in the set.
"""
from rig.c_client import run

run(r"""
#include <sys/eventfd.h>
#include <sys/mman.h>
static char* pages;
static int last;
static void* protect(void* unused) { usleep(300000), mprotect(pages, 4096, PROT_READ), eventfd_write(last, 1); return 0; }
static int test(void) {
  int s = warm(dial()), set = epoll_create1(0), changed = 0;
  pthread_t thread;
  struct epoll_event* events = (void*)(pages = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  mprotect(pages + 4096, 4096, PROT_READ);
  for (int i = 0; i < 200; ++i) epoll_ctl(set, EPOLL_CTL_ADD, last = eventfd(1, 0), &(struct epoll_event){EPOLLIN | EPOLLET, {.u64 = i + 1}});
  if (trigger) epoll_ctl(set, EPOLL_CTL_ADD, s, &(struct epoll_event){EPOLLIN});
  int first = epoll_wait(set, (struct epoll_event*)(pages + 4096) - 50, 300, 1000), second = epoll_wait(set, events, 250, 1000);
  for (int i = second; i < 250; ++i) changed += events[i].events != 0;
  pthread_create(&thread, 0, protect, 0);
  int third = epoll_wait(set, events, 250, -1);
  printf("%d %d %d %d, %d changed\n", first, second, third, epoll_wait(set, (struct epoll_event[4]){0}, 4, 1000), changed);
  return 0;
}
""", lambda said: said == "50 150 -1 1, 0 changed")
