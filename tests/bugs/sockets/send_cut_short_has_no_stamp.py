#!/usr/bin/python3
# Status: fixed
"""A send asks for a time stamp while its socket has unread ring bytes, and its timeout cuts it short. No stamp comes.

Control: no bytes are unread.
"""
from rig.c_client import run

run(r"""
#include <linux/net_tstamp.h>
static int test(void) {
  int s = warm(dial());
  union { struct cmsghdr head; char room[CMSG_SPACE(sizeof(int))]; } ask = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SO_TIMESTAMPING}};
  *(int*)CMSG_DATA(&ask.head) = SOF_TIMESTAMPING_TX_SCHED;
  struct iovec bytes = {calloc(1, 1 << 30), 1 << 30};
  if (trigger) write(s, "unread", 6), poll(&(struct pollfd){s, POLLIN}, 1, 5000);
  setsockopt(s, SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){0, 300000}, sizeof(struct timeval));
  write(s, "DRAIN", 5);
  if (sendmsg(s, &(struct msghdr){0, 0, &bytes, 1, &ask, sizeof ask}, 0) <= 0) return puts("SETUP: nothing was sent");
  return puts(poll(&(struct pollfd){s}, 1, 4000) == 1 ? "a stamp comes" : "no stamp comes"), 0;
}
""", lambda said: said == "a stamp comes")
