#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: bcdbcdbcdeabcd
#
# A C function whose switch picks the arguments for one inline `syscall` dies with SIGTRAP when it is built
# by clang -O2.
#
# `control` builds it with -fno-jump-tables.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >switch.c <<'END'
#include <sys/socket.h>
__attribute__((noinline)) long transfer(long file, const char *bytes, long size, int kind) {
  long number = 1, result;
  switch (kind) {
    case 0: file = 1;
    case 1: size = 3;
    case 2: ++bytes;
    case 3: number = 1; break;
    case 4: number = 0; break;
    case 5: number = 19; break;
    case 6: number = 20; break;
    default: number = kind - 100;
  }
  asm volatile("syscall" : "=a"(result) : "a"(number), "D"(file), "S"(bytes), "d"(size) : "rcx", "r11", "memory");
  return result;
}
int main(void) {
  socket(AF_INET, SOCK_STREAM, 0);
  for (int kind = 0; kind < 4; ++kind) transfer(1, "abcdefgh", 4, kind);
}
END
clang -O2 $([ $control = 1 ] && echo -fno-jump-tables) switch.c -o switch || exit 2
compare ./switch
exit $result
