#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
# Prints: 1000 bytes, then a clean EOF
#
# A computed goto takes its labels from a table of differences, as GCC's manual advises for shared libraries.
# The rewriter does not see those landings, and redirects a `syscall` that one of them leads to. A read then
# misses 1000 bytes that are in the ring, and reports a clean end of file.
#
# `control` keeps the labels' addresses in the table.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <arpa/inet.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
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
int main(int count, char **arguments) {
  struct sockaddr_in to = {AF_INET, htons(7000), {inet_addr(arguments[1])}};
  int s = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(s, (void *)&to, sizeof to)) return 2;
  char bytes[4096] = "";
  for (int i = 0; i < 3000; ++i) write(s, bytes, 1), read(s, bytes, 1);
  volatile int kind = READ;
  long total = 0, got;
  while ((got = transfer(s, bytes, sizeof bytes, kind)) > 0) total += got;
  printf("%ld bytes, then %s\n", total, got ? "an error" : "a clean EOF");
}
END
gcc -w -O2 -DCONTROL=$control client.c -o client || exit 2
compare ./client "$PEER"
exit $result
