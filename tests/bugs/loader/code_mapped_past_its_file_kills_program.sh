#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: listen gave 0, and the code 42
#
# A program maps a file of cached code with room to grow, past the file's end, and touches only what the file
# holds. Its first socket call kills it with SIGBUS, since the search for a `syscall` reads the whole mapping.
#
# `control` maps no more than the file holds.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >cache.c <<'END'
#include <arpa/inet.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  int file = open("cache.bin", O_RDWR | O_CREAT | O_TRUNC, 0700);
  write(file, "\xb8\x2a\0\0\0\xc3", 6);  // mov $42, %eax; ret
  int (*code)(void) = mmap(0, CONTROL ? 4096 : 65536, PROT_READ | PROT_EXEC, MAP_PRIVATE, file, 0);
  if (code == MAP_FAILED) return 2;
  int listening = listen(socket(AF_INET, SOCK_STREAM, 0), 1);
  printf("listen gave %d, and the code %d\n", listening, code());
}
END
gcc -w -DCONTROL=$control cache.c -o cache || exit 2
compare ./cache
exit $result
