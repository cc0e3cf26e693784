#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: 0 bytes kept their old contents
#
# In a daemon that has dropped root, and has unloaded a library that holds system calls (libgomp here),
# madvise(MADV_DONTNEED) on ordinary memory returns 0 and leaves the old data in it. Allocators such as
# jemalloc and Go's count on those pages being zero afterwards.
#
# `control` does not drop root.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >daemon.c <<'END'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>
int main(void) {
  socket(AF_INET, SOCK_STREAM, 0);
  if (!CONTROL && setuid(65534)) return 2;
  void *library = dlopen("libgomp.so.1", RTLD_NOW);
  Dl_info found;
  if (!library || !dladdr(dlsym(library, "GOMP_barrier"), &found) || dlclose(library)) return 2;
  long stale = 0, size = 32 << 10;
  for (int page = 0; page < 64; ++page) {  // each page that the library had, alone
    char *memory = mmap((char *)found.dli_fbase + page * 4096, 4096, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    if (memory == MAP_FAILED) continue;
    *memory = 'x';
    if (madvise(memory, 4096, MADV_DONTNEED)) return 2;
    stale += *memory != 0;
    munmap(memory, 4096);
  }
  for (int i = 0; i < 64; ++i) {  // the kernel chooses the addresses
    char *memory = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memset(memory, 'x', size);
    if (madvise(memory, size, MADV_DONTNEED)) return 2;
    for (long at = 0; at < size; ++at) stale += memory[at] != 0;
  }
  printf("%ld bytes kept their old contents\n", stale);
}
END
gcc -DCONTROL=$control daemon.c -o daemon -ldl || exit 2
compare ./daemon
exit $result
