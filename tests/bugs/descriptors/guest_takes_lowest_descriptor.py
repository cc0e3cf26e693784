#!/usr/bin/python3
# Status: fixed
# Ringless: The race is in a process's first offer, and each may end before it has rings.
"""One thread only reads and writes a connection, and so makes no descriptor on TCP. Another reopens its log as many programs do:
close(2), then open(), which must give 2. The guest's own sockets and files take the lowest number for a moment, so the log gets
another number, and descriptor 2 is the guest's and then closed. (B6)

Control: the first thread sleeps.
"""
from rig.c_client import run

run(r"""
static int s;
static void* talk(void* unused) { usleep(20000); if (trigger) warm(s); return 0; }
static void attempt(void) {
  s = dial();
  pthread_t thread;
  pthread_create(&thread, 0, talk, 0);
  for (double end = now() + 0.2; now() < end;) {
    close(2);
    int log = open("/dev/null", O_WRONLY);
    if (log != 2) printf("the log was opened as %d\n", log), _exit(1);
  }
  _exit(0);
}
static int test(void) {
  for (int status, i = 0; i < 40; ++i) {  // a race, so in many fresh processes
    if (!fork()) attempt();
    if (wait(&status), status) return 0;
  }
  puts("the log was always 2");
  return 0;
}
""", lambda said: said == "the log was always 2")
