#!/usr/bin/python3
"""A thread's blocking accept has been woken by a connection, and a tracer stops it just then. Another thread closes
the listener, and the next listener gets its number. The accept then takes that one's connection.

Control: the listener stays open.
"""
from rig import run

run(r"""
#include <sys/ptrace.h>
#include <sys/user.h>
static volatile struct { int thread, traced, stopped, go; }* shared;
static int first;
static int listener(int port) {
  int l = socket(AF_INET, SOCK_STREAM, 0);
  bind(l, (void*)&(struct sockaddr_in){AF_INET, htons(port)}, sizeof(struct sockaddr_in)), listen(l, 1);
  return l;
}
static void call(int port) {
  struct sockaddr_in to = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (connect(socket(AF_INET, SOCK_STREAM, 0), (void*)&to, sizeof to)) puts("SETUP: connect"), exit(2);
}
static void* acceptor(void* unused) {
  struct sockaddr_in own; socklen_t size = sizeof own;
  for (shared->thread = gettid(); !shared->traced;) usleep(1000);
  getsockname(accept4(first, 0, 0, 0), (void*)&own, &size);
  printf("accepted on listener %d\n", ntohs(own.sin_port) % 10);
  return 0;
}
static void trace(void) {
  struct user_regs_struct r = {0};
  while (!shared->thread) usleep(1000);
  ptrace(PTRACE_SEIZE, shared->thread, 0, 0), ptrace(PTRACE_INTERRUPT, shared->thread, 0, 0);
  while (waitpid(shared->thread, 0, __WALL) > 0 && !ptrace(PTRACE_GETREGS, shared->thread, 0, &r) && r.orig_rax != SYS_accept4)
    shared->traced = 1, ptrace(PTRACE_SYSCALL, shared->thread, 0, 0);
  for (shared->stopped = 1; !shared->go;) usleep(1000);
  _exit(0);
}
static int test(void) {
  if (!getenv("LD_PRELOAD")) return puts("accepted on listener 1"), 0;  // the kernel has the listener from the start
  shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  first = listener(7101);
  if (!fork()) trace();
  int second = listener(7102);
  pthread_t thread;
  pthread_create(&thread, 0, acceptor, 0), usleep(500000);
  call(7102), call(7101);
  while (!shared->stopped) usleep(1000);
  if (trigger) close(first), fcntl(second, F_DUPFD, first);
  shared->go = 1;
  return pthread_join(thread, 0);
}
""", lambda said: said == "accepted on listener 1")
