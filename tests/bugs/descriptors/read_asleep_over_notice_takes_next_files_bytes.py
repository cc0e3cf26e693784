#!/usr/bin/python3
# Status: fixed
"""A read finds a message from the agent, and sleeps over that because another thread is opening a FIFO. Its descriptor is
then closed and given to another socket, whose bytes the read takes.

Control: no message waits.
"""
from rig.c_client import run

run(r"""
#include <sched.h>
#include <sys/stat.h>
static int s;
static volatile int ids[2];
static char fifo[64];
static void* opener(void* unused) { ids[0] = gettid(); return (void*)(long)open(fifo, O_RDONLY); }
static void* reader(void* unused) {
  char bytes[8];
  sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}), ids[1] = gettid();
  while (ids[1]) continue;
  return (void*)read(s, bytes, 8);
}
static int open_state(int which) {
  char path[64];
  while (!ids[which]) usleep(1000);
  sprintf(path, "/proc/self/task/%d/stat", ids[which]);
  int low = open(path, O_RDONLY), file = fcntl(low, F_DUPFD, 3);
  return close(low), file;
}
static void await_sleep(int file) {
  char line[512] = "";
  while (!strstr(line, ") S")) usleep(1000), pread(file, line, 511, 0);
  close(file);
}
static int test(void) {
  int other[2], stolen = 0;
  cpu_set_t one = {0};
  CPU_SET(sched_getcpu(), &one), sched_setaffinity(0, sizeof one, &one);
  sprintf(fifo, "fifo%d", getpid()), mkfifo(fifo, 0600), socketpair(AF_UNIX, SOCK_STREAM, 0, other);
  for (int calls = 4; calls <= 128; calls *= 2) {
    pthread_t threads[2];
    void* got;
    int kept = warm(dial()), offered = dial();
    s = dup(kept), pthread_create(threads, 0, opener, 0), await_sleep(open_state(0)), ids[0] = 0, close(0);
    pthread_create(threads + 1, 0, reader, 0);
    int state = open_state(1);
    for (int i = 0; trigger && i < calls; ++i) write(offered, "x", 1);
    usleep(100000), ids[1] = 0, await_sleep(state);
    write(other[1], "OTHER", 5), close(s), fcntl(other[0], F_DUPFD, s), write(kept, "x", 1);
    pthread_join(threads[1], &got), stolen += (long)got != 1;
    open(fifo, O_WRONLY), pthread_join(threads[0], &got), close((long)got), dup2(1, 0);
  }
  return unlink(fifo), printf("%d reads went astray\n", stolen), 0;
}
""", lambda said: said == "0 reads went astray", seconds=120)
