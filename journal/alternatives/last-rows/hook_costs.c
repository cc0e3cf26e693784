// Prints the best time of some calls. Under QEMU's `-icount shift=0` a nanosecond is an instruction.
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

#define TIME(name, call)                                \
  do {                                                  \
    long best = 1L << 60;                               \
    for (int batch = 0; batch < 20; ++batch) {          \
      const long start = now();                         \
      for (int round = 0; round < 200; ++round) (call); \
      const long each = (now() - start) / 200;          \
      if (each < best) best = each;                     \
    }                                                   \
    printf("%s %ld, ", name, best);                     \
  } while (0)

static void execute(char* self) {
  if (vfork() == 0) _exit(execl(self, self, "and end", NULL));
  wait(NULL);
}

int main(int count, char** words) {
  if (count > 1) return 0;
  char byte = 0;
  int ends[2];
  const int file = memfd_create("file", 0);
  const int tcp = socket(AF_INET, SOCK_STREAM, 0);
  if (write(file, &byte, 1) != 1 || pipe2(ends, O_NONBLOCK) != 0) return 1;
  TIME("file", pread(file, &byte, 1, 0));
  TIME("empty pipe", read(ends[0], &byte, 1));
  TIME("unconnected socket", read(tcp, &byte, 1));
  TIME("hook's question", getsockopt(tcp, IPPROTO_TCP, 0x4e5b, (void*)(long)tcp, &(socklen_t){0}));
  int pair[2];
  const int nowhere = open("/dev/null", O_WRONLY);
  static char page[4096];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair) != 0 || write(file, page, sizeof page) < 0)
    return 1;
  TIME("page of a file", pread(file, page, sizeof page, 0));
  TIME("write to /dev/null", write(nowhere, &byte, 1));
  TIME("recv on TCP", recv(tcp, &byte, 1, 0));
  TIME("read on Unix", read(pair[0], &byte, 1));
  TIME("recv on Unix", recv(pair[0], &byte, 1, 0));
  TIME("F_GETFL", fcntl(file, F_GETFL));
  TIME("dup and close", close(dup(file)));
  TIME("dup2", dup2(file, 50));
  TIME("open and close", close(open("/dev/null", O_RDONLY)));
  TIME("socket and close", close(socket(AF_INET, SOCK_STREAM, 0)));
  TIME("getppid", getppid());
  TIME("vfork, execve and wait", execute(words[0]));
  return puts("") < 0;
}
