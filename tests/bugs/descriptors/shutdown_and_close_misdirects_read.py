#!/usr/bin/python3
# Status: fixed
"""The usual way to stop a reader thread is shutdown and then close. On TCP its read, which was asleep,
returns 0. On rings it now and then fails with EBADF, or reads the bytes of ANOTHER socket that has just
been given the same number, which loses them.

Needs cc. Control: the reader is joined before the close.
"""

import select
import subprocess
import tempfile

from rig.ends import ADDRESS, LISTENER, SIDE, attempt, run


SOURCE = r"""
#include <arpa/inet.h>
#include <errno.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static volatile int tid; static int fd, error; static long result; static char bytes[16];
static void* reader(void* unused) { sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0}); tid = gettid(); result = read(fd, bytes, sizeof bytes); error = errno; return 0; }
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
int main(int count, char** words) {
  struct sockaddr_in to = {AF_INET, htons(7000)};
  inet_aton(words[1], &to.sin_addr);
  int trigger = atoi(words[2]), stolen = 0, failed = 0, rounds = 0, other[2], last = 0;
  cpu_set_t one = {0};
  CPU_SET(sched_getcpu(), &one);
  sched_setaffinity(0, sizeof one, &one);
  prctl(PR_SET_TIMERSLACK, 1);
  socketpair(AF_UNIX, SOCK_STREAM, 0, other);
  for (long end = now() + 10000000000L; now() < end; ++rounds) {
    fd = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(fd, (void*)&to, sizeof to)) return 1;
    for (int i = 0; i < 150; ++i) if (write(fd, "x", 1) != 1 || read(fd, bytes, 1) != 1) return 1;
    pthread_t thread;
    pthread_create(&thread, 0, reader, 0);
    char path[64], line[512] = "";
    usleep(2000);
    while (!tid) usleep(100);
    sprintf(path, "/proc/self/task/%d/stat", tid);
    while (!strstr(line, ") S")) {  /* until the reader is asleep in its read */
      FILE* file = fopen(path, "r");
      fgets(line, sizeof line, file), fclose(file), usleep(50);
    }
    tid = 0;
    write(other[1], "OTHER", 5);
    shutdown(fd, SHUT_RDWR);
    nanosleep(&(struct timespec){0, 1 + rand() % 30000}, 0);
    if (!trigger) pthread_join(thread, 0);
    close(fd);
    int reused = dup(other[0]);
    if (trigger) pthread_join(thread, 0);
    stolen += result > 0, failed += result < 0, last = result < 0 ? error : last;
    recv(reused, bytes, sizeof bytes, MSG_DONTWAIT);
    close(reused);
  }
  fprintf(stderr, "%d rounds, errno %d\n", rounds, last);
  printf("%d reads took another socket's bytes, %d failed", stolen, failed);
}
"""


def server(s, trigger):
    while SIDE not in select.select([SIDE, LISTENER], [], [])[0]:
        with LISTENER.accept()[0] as each:
            while attempt(each.recv, 1) == b"x":
                each.send(b"x")


def client(s, trigger):
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(
            ["cc", "-O1", "-w", "-D_GNU_SOURCE", "-pthread", "-xc", "-", "-o", folder + "/client"],
            input=SOURCE.encode(),
            check=True,
        )
        return subprocess.check_output([folder + "/client", ADDRESS, str(int(trigger))], text=True)


def is_right(said):
    return said == "0 reads took another socket's bytes, 0 failed"


run(is_right)
