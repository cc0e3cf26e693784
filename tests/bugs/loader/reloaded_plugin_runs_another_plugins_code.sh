#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: every answer was right
#
# A program loads and unloads plug-ins that hold a `syscall` of their own (as any built with rustix,
# liburing or libgomp do), while other threads map ordinary files. Within seconds a plug-in jumps into the
# stubs of another, and returns the other one's answer, or the program dies with SIGSEGV. No socket is
# involved.
#
# `control` leaves out the threads that map files.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >plugin.c <<'END'
char data[NUMBER * 40000] = {1};
long work(long file) {  // reads or writes one byte
  long result;
  char byte = 0;
  asm volatile("syscall" : "=a"(result) : "a"(NUMBER % 2), "D"(file), "S"(&byte), "d"(1) : "rcx", "r11", "memory");
  return result + NUMBER * 1000;
}
END
cat >host.c <<'END'
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
static void *reload(void *argument) {
  long number = (long)argument, file = open("/dev/zero", O_RDWR);
  char path[20];
  sprintf(path, "./plugin%ld.so", number);
  for (;;) {
    void *plugin = dlopen(path, RTLD_NOW);
    long (*work)(long) = dlsym(plugin, "work");
    for (int i = 0; i < 300; ++i) {
      long answer = work(file);
      if (answer != number * 1000 + 1) dprintf(1, "plug-in %ld answered %ld\n", number, answer), _exit(1);
    }
    dlclose(plugin);
  }
}
static void *map_files(void *unused) {
  int file = open("data", O_RDONLY);
  for (unsigned i = 0;; ++i) {
    long size = 4096 * (1 + i % 40);
    munmap(mmap(0, size, PROT_READ, MAP_PRIVATE, file, 0), size);
  }
}
int main(void) {
  pthread_t thread;
  for (long number = 1; number <= 3; ++number) pthread_create(&thread, 0, reload, (void *)number);
  for (int i = 0; i < 2 && !CONTROL; ++i) pthread_create(&thread, 0, map_files, 0);
  sleep(8);
  dprintf(1, "every answer was right\n");
  _exit(0);
}
END
head -c 1000000 /dev/zero >data
for number in 1 2 3; do gcc -O2 -shared -fPIC -DNUMBER=$number plugin.c -o plugin$number.so || exit 2; done
gcc -O2 -DCONTROL=$control host.c -o host -pthread -ldl || exit 2
compare ./host
exit $result
