#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a thread that waits in accept, which needs no ring.
"""A server passes its listener over a Unix socket, as at a graceful upgrade, and goes on accepting in a thread beside the receiver.
The receiver can take a connection between that thread's poll and its accept, which then sleeps within the listener's turn. The
server's other calls on the listener must still return, and its handler for a signal must still run.

Control: the receiver does not accept.
"""
from rig.c_client import run

run(r"""
static int l; static volatile int heard;
static void hear(int unused) { heard = 1; }
static void* serve(void* unused) { for (int s; (s = accept(l, 0, 0)) >= 0 || errno == EINTR;) close(s); return 0; }
static struct sockaddr_in at = {AF_INET};
static volatile double began;
static pthread_t first;
static void* watch(void* unused) {
  for (double since; (since = began) == 0 || now() - since < 3;) usleep(100000);
  pthread_kill(first, SIGTERM), sleep(2);
  printf("fcntl on the listener hangs for 5 s, and SIGTERM's handler %s\n", heard ? "runs" : "does not run");
  kill(*(int*)unused, SIGKILL), _exit(0);
}
static int test(void) {
  int pair[2], child; char byte = 0;
  union { struct cmsghdr head; char room[CMSG_SPACE(sizeof(int))]; } rights = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
  struct msghdr message = {0, 0, &(struct iovec){&byte, 1}, 1, &rights, sizeof rights};
  socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
  if ((child = fork()) == 0) {
    recvmsg(pair[1], &message, 0), l = *(int*)CMSG_DATA(&rights.head);
    trigger ? serve(0) : pause();
    _exit(0);
  }
  socklen_t n = sizeof at; pthread_t thread;
  at.sin_addr.s_addr = htonl(INADDR_LOOPBACK), first = pthread_self(), signal(SIGTERM, hear);
  l = socket(AF_INET, SOCK_STREAM, 0), bind(l, (void*)&at, n), listen(l, 64), getsockname(l, (void*)&at, &n);
  *(int*)CMSG_DATA(&rights.head) = l, sendmsg(pair[0], &message, 0);
  pthread_create(&thread, 0, serve, 0), pthread_create(&thread, 0, watch, &child);
  for (double start = now(); now() - start < (getenv("LD_PRELOAD") ? 15 : 3);) {
    int s = socket(AF_INET, SOCK_STREAM, 0);
    connect(s, (void*)&at, n), read(s, &byte, 1), close(s), usleep(500);
    began = now(), fcntl(l, F_SETFL, fcntl(l, F_GETFL)), began = 0;
  }
  kill(child, SIGKILL);
  return puts("right"), 0;
}
""", lambda said: said == "right", seconds=45)
