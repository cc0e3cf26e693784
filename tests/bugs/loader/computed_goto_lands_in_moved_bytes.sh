#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A computed goto takes its labels from a table of differences, as GCC's manual advises for shared libraries.
# The rewriter does not see those landings, and redirects a `syscall` that one of them leads to. A read then
# misses 1000 bytes that are in the ring, and reports a clean end of file.
#
# `control` keeps the labels' addresses in the table.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <sys/syscall.h>
#include "tail.h"
enum { READ_STDIN, READ_HEADER, READ_BODY, READ, WRITE };
__attribute__((noinline)) long transfer(long file, char *bytes, long size, int kind) {
  long number = SYS_read, result;
#if CONTROL
  static void *const steps[] = {&&input, &&header, &&body, &&call, &&output};
  goto *steps[kind];
#else
  static const int steps[] = {&&input - &&output, &&header - &&output, &&body - &&output, &&call - &&output, 0};
  goto *(&&output + steps[kind]);
#endif
output: number = SYS_write;
input: file = 0;
header: size = 16;
body: bytes += 1024;
call:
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
gcc -w -O2 -DCONTROL=$control client.c -o client || exit 2
compare_tails ./client
exit $result
