#!/usr/bin/python3
# Status: fixed
"""An ioctl that makes a descriptor gives EMFILE while Nearwire holds the last free ones.

Control: the descriptors are made by dup.
"""
from rig.c_client import run

run(r"""
#include <linux/sockios.h>
static int test(void) {
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){512, 512});
  int s = warm(dial()), local = socket(AF_UNIX, SOCK_DGRAM, 0), count = 0;
  while ((trigger ? ioctl(local, SIOCGSKNS) : dup(local)) >= 0) ++count;
  printf("%d descriptors were left\n", 511 - local - count);
  return 0;
}
""", lambda said: said == "0 descriptors were left")
