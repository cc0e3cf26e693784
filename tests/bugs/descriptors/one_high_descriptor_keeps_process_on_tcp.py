#!/usr/bin/python3
# Status: fixed
"""A threaded program with a limit of 1,024 has had a burst of files, and keeps just one of them, number 976. It never gets rings.
Control: it keeps number 975."""
from rig.c_client import run
run(r"""
static void* idle(void* u) { pause(); }
static int test(void) {
  pthread_t t; setrlimit(RLIMIT_NOFILE, &(struct rlimit){1024, 1024}); pthread_create(&t, 0, idle, 0);
  dup2(1, trigger ? 976 : 975);
  int s = dial();
  for (int round = 0; round < 600; ++round) {
    unsigned before = segments(s);
    for (int i = 0; i < 30; ++i) { char c = 'x'; write(s, &c, 1); read(s, &c, 1); }
    if (segments(s) == before || !getenv("LD_PRELOAD")) return !puts("fine");
    usleep(5000);
  }
  return !puts("still on TCP");
}
""", lambda said: said == "fine")
