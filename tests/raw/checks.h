// What the small test programs share. They are built with several C libraries.
#pragma once

#include <arpa/inet.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define EXPECT(condition)                                                       \
  do {                                                                          \
    if (!(condition)) {                                                         \
      fprintf(stderr, "line %d: %s (errno %d)\n", __LINE__, #condition, errno); \
      _exit(1);                                                                 \
    }                                                                           \
  } while (0)

// In main: sets `scene` to the function of this name, if the first argument asks for it.
#define SCENE(name) \
  if (strcmp(arguments[1], #name) == 0) scene = name

static int ends[2];  // a TCP connection, or a pipe

static inline void connect_ends(void) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {0}};
  socklen_t size = sizeof address;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  EXPECT(bind(listener, (struct sockaddr*)&address, size) == 0 && listen(listener, 1) == 0);
  EXPECT(getsockname(listener, (struct sockaddr*)&address, &size) == 0);
  ends[1] = socket(AF_INET, SOCK_STREAM, 0);
  EXPECT(connect(ends[1], (struct sockaddr*)&address, size) == 0);
  ends[0] = accept(listener, NULL, NULL);
  close(listener);
}

static inline void pass_a_byte(void) {
  char byte = 0;
  EXPECT(write(ends[1], "x", 1) == 1 && read(ends[0], &byte, 1) == 1 && byte == 'x');
}
