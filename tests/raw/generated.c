// Usage: generated HOW WHAT WHEN
//
// Makes a function at run time in one of several ways, "before" or "after" its first socket, and reads a
// connection to itself with it. The function makes its own "call", or goes to "libc".
#define _GNU_SOURCE
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>

#include "checks.h"

enum { kPage = 4096, kData = PROT_READ | PROT_WRITE, kCode = PROT_READ | PROT_EXEC };

static unsigned char function[16];
static _Alignas(kPage) unsigned char variable[kPage] = {1};

static void* map(int protection, int flags, int file) {
  void* page = mmap(NULL, kPage, protection, flags | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
  EXPECT(page != MAP_FAILED);
  return page;
}

static void* fill(void* page) {
  return memcpy(page, function, sizeof function);
}

static void* protect(void* page) {
  EXPECT(mprotect(page, kPage, kCode) == 0);
  return page;
}

static void* writable(void) {
  return fill(map(kData | kCode, MAP_PRIVATE, -1));
}

static void* protected(void) {
  return protect(fill(map(kData, MAP_PRIVATE, -1)));
}

static void* in_variable(void) {
  return protect(fill(variable));
}

static int new_file(void) {
  const int file = memfd_create("code", 0);
  EXPECT(ftruncate(file, kPage) == 0);
  return file;
}

static void* in_file(void) {
  const int file = new_file();
  EXPECT(write(file, function, sizeof function) == sizeof function);
  return map(kCode, MAP_PRIVATE, file);
}

static void* mapped_twice(void) {
  const int file = new_file();
  void* code = protect(map(PROT_READ, MAP_SHARED, file));
  fill(map(kData, MAP_SHARED, file));
  return code;
}

static void* attached(void) {
  const int segment = shmget(IPC_PRIVATE, kPage, 0700);
  void* code = shmat(segment, NULL, SHM_EXEC);
  EXPECT(shmctl(segment, IPC_RMID, NULL) == 0);
  return fill(code);
}

int main(int count, char** arguments) {
  void* (*scene)(void) = NULL;
  EXPECT(count == 4);
  SCENE(writable);
  SCENE(protected);
  SCENE(in_variable);
  SCENE(in_file);
  SCENE(mapped_twice);
  SCENE(attached);
  EXPECT(scene != NULL);
  ssize_t (*take)(int, void*, size_t) = read;
  if (strcmp(arguments[2], "call") == 0) {
    memcpy(function, (unsigned char[]){0x31, 0xc0, 0x0f, 0x05, 0xc3}, 5);  // xor %eax, %eax; syscall; ret
  } else {
    memcpy(function, (unsigned char[]){0xff, 0x25, 0, 0, 0, 0}, 6);  // jmp *0(%rip)
    memcpy(function + 6, &take, sizeof take);
  }
  const int is_early = strcmp(arguments[3], "before") == 0;
  if (is_early) take = scene();
  connect_ends();
  for (int round = 0; round < 100; ++round) pass_a_byte();
  char byte = 0;
  EXPECT(write(ends[1], "k", 1) == 1);
  if (!is_early) take = scene();
  alarm(60);
  EXPECT(take(ends[0], &byte, 1) == 1 && byte == 'k');
  for (int round = 0; round < 2000; ++round) pass_a_byte();
  puts("passed");
}
