// The measurement in ../sleeping-without-descriptors.md.
//
//   pollers WITH_PIPE                     serves each connection on a thread that polls it, and a pipe if 1
//   pollers ADDRESS CONNECTIONS IN_FLIGHT asks for six seconds, and prints the rate of the last three
#include <arpa/inet.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { kPort = 7000, kSize = 64 };
static int with_pipe;
static int silent_pipe[2];

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

// Of the whole machine, from an arbitrary start.
static double busy_seconds(void) {
  double idle = 0, waiting = 0;
  FILE* file = fopen("/proc/stat", "r");
  if (fscanf(file, "cpu %*f %*f %*f %lf %lf", &idle, &waiting) != 2) abort();
  fclose(file);
  return now() * sysconf(_SC_NPROCESSORS_ONLN) - (idle + waiting) / 100;
}

static void* echo(void* argument) {
  const int connection = (long)argument;
  for (char message[kSize];;) {
    struct pollfd list[2] = {{connection, POLLIN, 0}, {silent_pipe[0], POLLIN, 0}};
    poll(list, 1 + with_pipe, -1);
    const long size = read(connection, message, kSize);
    if (size <= 0) exit(0);
    if (write(connection, message, size) != size) abort();
  }
}

static void serve(const struct sockaddr_in* address) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (pipe(silent_pipe) || bind(listener, (void*)address, sizeof *address) || listen(listener, 4096)) abort();
  pthread_attr_t small_stack;
  pthread_attr_init(&small_stack);
  pthread_attr_setstacksize(&small_stack, 128 << 10);
  for (pthread_t thread;;) pthread_create(&thread, &small_stack, echo, (void*)(long)accept(listener, 0, 0));
}

static void ask(const struct sockaddr_in* address, int count, int in_flight) {
  int* connections = calloc(count, sizeof(int));
  const int set = epoll_create1(0);
  char message[kSize] = {0};
  for (int index = 0; index < count; ++index) {
    const int made = connections[index] = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(made, (void*)address, sizeof *address)) abort();
    epoll_ctl(set, EPOLL_CTL_ADD, made, &(struct epoll_event){EPOLLIN, {.fd = made}});
  }
  long sent = 0, sent_before = 0;
  double began = now(), measured_from = 0, busy_before = 0;
  while (sent < in_flight) {
    if (write(connections[sent++], message, kSize) != kSize) abort();
  }
  while (now() < began + 6) {
    struct epoll_event events[64];
    for (int index = 0, ready = epoll_wait(set, events, 64, -1); index < ready; ++index, ++sent) {
      const int answered = events[index].data.fd;
      const int next = in_flight == count ? answered : connections[sent % count];
      if (read(answered, message, kSize) != kSize || write(next, message, kSize) != kSize) abort();
    }
    if (sent_before == 0 && now() > began + 3)
      sent_before = sent, busy_before = busy_seconds(), measured_from = now();
  }
  printf("%.0f a second, %.0f a CPU-second\n", (sent - sent_before) / (now() - measured_from),
         (sent - sent_before) / (busy_seconds() - busy_before));
  free(connections);
}

int main(int count, char** words) {
  struct rlimit files;
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(kPort)};
  if (count == 2) with_pipe = atoi(words[1]), serve(&address);
  inet_pton(AF_INET, words[1], &address.sin_addr);
  ask(&address, atoi(words[2]), atoi(words[3]));
}
