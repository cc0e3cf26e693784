// A C program that is built static with glibc and with musl, and dynamic with inline system calls.
//
//   talker serve PORT             echoes, with a thread for each connection
//   talker ask ADDRESS PORT       checks 20 MB of echoes, prints "verified", and waits for its input to end
//   talker fork|vfork|spawn COMMAND...
//
// With -DINLINE_READ it reads with its own `syscall`, and with -DCRAMPED_READ with one that cannot be moved.
// With -DPLUGIN=PATH it loads that build of itself half-way through asking, and reads with it from then on.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kMessage = 1000, kRounds = 20000 };

static long check(long result, const char* what) {
  if (result >= 0) return result;
  perror(what);
  exit(1);
}

long receive(int socket, void* buffer, size_t size) {
#if defined(INLINE_READ) || defined(CRAMPED_READ)
#ifdef CRAMPED_READ
#define CALL "clc; syscall; jc 1f; 1:"  // a stub would not keep the flags
#else
#define CALL "syscall"
#endif
  long result = SYS_read;
  __asm__ volatile(CALL : "+a"(result) : "D"(socket), "S"(buffer), "d"(size) : "rcx", "r11", "memory");
  return result;
#else
  return read(socket, buffer, size);
#endif
}

static void* echo(void* argument) {
  const int socket = (int)(long)argument;
  char buffer[kMessage];
  for (long size; (size = check(receive(socket, buffer, sizeof buffer), "read")) > 0;) {
    check(write(socket, buffer, size), "write");
  }
  close(socket);
  return NULL;
}

static void serve(struct sockaddr_in address) {
  const int listener = (int)check(socket(AF_INET, SOCK_STREAM, 0), "socket");
  check(bind(listener, (struct sockaddr*)&address, sizeof address), "bind");
  check(listen(listener, 16), "listen");
  for (pthread_t thread;; pthread_detach(thread)) {
    check(-pthread_create(&thread, NULL, echo, (void*)check(accept(listener, NULL, NULL), "accept")),
          "thread");
  }
}

static int ask(struct sockaddr_in address) {
  const int server = (int)check(socket(AF_INET, SOCK_STREAM, 0), "socket");
  check(connect(server, (struct sockaddr*)&address, sizeof address), "connect");
  char request[kMessage];
  char reply[kMessage];
  long (*reader)(int, void*, size_t) = receive;
  for (int round = 0; round < kRounds; ++round) {
#ifdef PLUGIN
    if (round == kRounds / 2) reader = dlsym(dlopen(PLUGIN, RTLD_NOW), "receive");
#endif
    for (int at = 0; at < kMessage; ++at) request[at] = (char)(round * 31 + at * (round | 1));
    check(write(server, request, kMessage), "write");
    for (long got = 0; got < kMessage;)
      got += check(reader(server, reply + got, kMessage - got) - 1, "read") + 1;
    if (memcmp(request, reply, kMessage) != 0) return 1;
  }
  puts("verified");
  fflush(stdout);
  return getchar() == EOF ? 0 : 1;
}

static int run_child(const char* way, char** command) {
  pid_t child = 0;
  if (strcmp(way, "spawn") == 0) {
    check(-posix_spawnp(&child, command[0], NULL, NULL, command, environ), "posix_spawnp");
  } else if ((child = strcmp(way, "vfork") == 0 ? vfork() : fork()) == 0) {
    execvp(command[0], command);
    _exit(127);
  }
  int status = 0;
  check(waitpid((pid_t)check(child, way), &status, 0), "waitpid");
  return status == 0 ? 0 : 1;
}

int main(int count, char** arguments) {
  if (count < 3) return 2;
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(arguments[count - 1]))};
  if (strcmp(arguments[1], "serve") == 0) serve(address);
  if (strcmp(arguments[1], "ask") != 0) return run_child(arguments[1], arguments + 2);
  return inet_pton(AF_INET, arguments[2], &address.sin_addr) == 1 ? ask(address) : 2;
}
