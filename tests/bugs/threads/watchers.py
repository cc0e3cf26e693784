"""A thread watches 20 connections for a hang-up, while another has their unread bytes handed back."""

from rig import run

SOURCE = r"""
static int set;
static _Atomic int heard;
static void* watch(void* unused) { PREPARE; for (struct epoll_event event;;) heard += epoll_wait(set, &event, 1, -1) == 1; }
static int test(void) {
  pthread_t thread;
  char byte = 'x';
  int right = 0;
  set = epoll_create1(0), pthread_create(&thread, 0, watch, 0);
  for (int round = 0; round < 20; ++round) {
    int s = dial();
    epoll_ctl(set, EPOLL_CTL_ADD, s, &(struct epoll_event){EVENTS, {.fd = s}});
    for (int i = 0; i < 300; ++i) write(s, "x", 1), read(s, &byte, 1), usleep(100);
    write(s, "y", 1), recv(s, &byte, 1, MSG_PEEK);
    if (trigger) setsockopt(s, SOL_SOCKET, SO_TIMESTAMP, &(int){1}, sizeof(int));
    right += read(s, &byte, 1) == 1 && byte == 'y';
  }
  return printf("%d right, %d events\n", right, heard), 0;
}
"""


def watch_hand_backs(events, prepare="", prelude=""):
    source = SOURCE.replace("EVENTS", events).replace("PREPARE", prepare)
    run(prelude + source, lambda said: said == "20 right, 0 events", seconds=120)
