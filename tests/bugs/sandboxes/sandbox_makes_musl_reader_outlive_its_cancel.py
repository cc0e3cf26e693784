#!/usr/bin/python3
# Status: fixed
"""A thread of a musl program is blocked in read when a filter that allows everything goes in. pthread_cancel then never ends it, since
musl cancels only a thread that its handler finds in musl's own wrapper.

Control: no filter.
"""
import re

from rig import c_client as rig

rig.COMPILER, rig.PRELUDE = "musl-gcc", re.sub(r"#include <linux/(filter|seccomp).h>", "", rig.PRELUDE).replace("linux/tcp.h", "netinet/tcp.h")
rig.run(r"""
static int s;
static void* reader(void* unused) { char c; return (void*)read(s, &c, 1); }
static int test(void) {
  s = warm(dial());
  pthread_t thread; void* got;
  pthread_create(&thread, 0, reader, 0);
  usleep(200000);
  struct { short code; char yes, no; int value; } allow = {6, 0, 0, 0x7fff0000};
  struct { short count; void* steps; } filter = {1, &allow};
  if (trigger && prctl(PR_SET_SECCOMP, 2, &filter)) return puts("SETUP: seccomp");
  usleep(200000);
  pthread_cancel(thread), pthread_join(thread, &got);
  return puts(got == PTHREAD_CANCELED ? "cancelled" : "it returned"), 0;
}
""", lambda said: said == "cancelled", seconds=15)
