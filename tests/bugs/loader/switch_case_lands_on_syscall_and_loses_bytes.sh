#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# Where a jump table leads straight to a `syscall`, that call goes round Nearwire with no trap. Here a read
# in ordinary clang -O2 code misses 1000 bytes that are in the ring, and reports a clean end of file.
#
# `control` builds it with -fno-jump-tables.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <sys/syscall.h>
#include "tail.h"
enum { READ_STDIN, READ_HEADER, READ_BODY, READ, WRITE, READV, WRITEV };
__attribute__((noinline)) long transfer(long file, char *bytes, long size, int kind) {
  long number = SYS_read, result;
  switch (kind) {
    case READ_STDIN: file = 0;
    case READ_HEADER: size = 16;
    case READ_BODY: bytes += 1024;
    case READ: break;
    case WRITE: number = SYS_write; break;
    case READV: number = SYS_readv; break;
    case WRITEV: number = SYS_writev; break;
    default: number = kind - 100;
  }
  asm volatile("syscall" : "=a"(result) : "a"(number), "D"(file), "S"(bytes), "d"(size) : "rcx", "r11", "memory");
  return result;
}
volatile int reading = READ;
ssize_t take(int s, void *bytes, size_t size) { return transfer(s, bytes, size, reading); }
int main(void) {
  int s = warm_connection();
  read_tail_and_exit(s, take);
}
END
clang -w -O2 $([ $control = 1 ] && echo -fno-jump-tables) client.c -o client || exit 2
compare_tails ./client
exit $result
