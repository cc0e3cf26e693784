#!/usr/bin/python3
# Status: fixed
# Cores: 2
"""Three threads send records of 60,000 bytes by sendfile, on one socket with room for them all. TCP keeps each record whole.
On rings, a sendfile gives way to another thread in the middle of one. One thread asks for more than its file has.

In the control the threads take a lock around each call.
"""

from rig.c_client import run

run(r"""
enum { kRecord = 60000, kThreads = 3, kEach = 4 };
static int s;
static pthread_barrier_t barrier;
static pthread_mutex_t lock;
static char echo[kThreads * kEach][kRecord];
static void* send_records(void* number) {
  char record[kRecord];
  int file = memfd_create("record", 0);
  write(file, memset(record, 'a' + (long)number, kRecord), kRecord);
  for (;; pthread_barrier_wait(&barrier)) {
    pthread_barrier_wait(&barrier);
    for (int i = 0; i < kEach; ++i) {
      if (!trigger) pthread_mutex_lock(&lock);
      if (sendfile(s, file, &(off_t){0}, number ? kRecord : 1 << 30) != kRecord) puts("a short count"), _exit(0);
      if (!trigger) pthread_mutex_unlock(&lock);
    }
  }
}
static int test(void) {
  if (setsockopt(s = dial(), SOL_SOCKET, SO_SNDBUFFORCE, &(int){4 << 20}, sizeof(int))) return puts("SETUP: no room");
  pthread_barrier_init(&barrier, 0, kThreads + 1);
  for (long i = 0; i < kThreads; ++i) pthread_create(&(pthread_t){0}, 0, send_records, (void*)i);
  int torn = 0;
  for (int round = 0; round < (getenv("LD_PRELOAD") ? 400 : 20); ++round) {
    warm(s);
    pthread_barrier_wait(&barrier), pthread_barrier_wait(&barrier);
    if (recv(s, echo, sizeof echo, MSG_WAITALL) != sizeof echo) return puts("a short echo");
    for (int i = 0; i < kThreads * kEach; ++i) torn += memcmp(echo[i], echo[i] + 1, kRecord - 1) != 0;
  }
  printf("%d are torn\n", torn);
  return 0;
}
""", lambda said: said == "0 are torn", seconds=240)
