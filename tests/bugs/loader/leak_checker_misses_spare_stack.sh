#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: \(exit status 0\)
#
# A program that is built with AddressSanitizer ends while a thread waits in accept, with its buffer's address in a
# register. The guest has saved that register on its spare stack, where the sanitizer does not look. So the buffer
# is reported as leaked, and the program fails.
#
# `control` has the thread wait in pause.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >server.c <<'END'
#include <pthread.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>
volatile int is_ready;
// Overwrites the old copies of the address that malloc has left on the stack, as any other work would.
__attribute__((noinline)) void work(void) {
  volatile char scratch[16384];
  for (int at = 0; at < sizeof scratch; ++at) scratch[at] = 0;
}
void *serve(void *unused) {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  listen(listener, 1);
  char *request = malloc(100), *reply = malloc(200);
  work();
  for (is_ready = 1;;) {
    int client = CONTROL ? pause() : accept(listener, 0, 0);
    read(client, request, 100), write(client, reply, 200);
  }
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, 0, serve, 0);
  while (!is_ready) usleep(1000);
  sleep(1);
}
END
gcc -w -O2 -pthread -Wl,-z,now -fsanitize=address -DCONTROL=$control server.c -o server || exit 2
compare ./server
exit $result
