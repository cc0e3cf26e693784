#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: read 100 bytes
#
# The program has no assembly of its own. It keeps a table of libc's functions, as SQLite does, and maps 2 MiB at
# 0x10000, as an emulator does for the low memory of its guest. It blocks all signals, as worker threads do.
#
# `control` maps them at 0x100000000.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >client.c <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
asm(".text; .fill 12 << 20, 1, 0xc3");  // stands for the rest of a large program
ssize_t (*volatile reader)(int, void *, size_t) = read;
int main(void) {
  int zeros = open("/dev/zero", O_RDONLY);
  sigset_t all;
  sigfillset(&all), sigprocmask(SIG_BLOCK, &all, 0);
  char *heap = mmap((void *)PLACE, 2 << 20, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  printf("read %ld bytes\n", reader(zeros, heap, 100));
}
END
gcc -w -static -DPLACE=$((control ? 0x100000000 : 0x10000)) client.c -o client || exit 2
compare ./client
[[ $expected == "read 100 bytes"* ]] || exit 2
exit $result
