#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
# Prints: 1000 bytes, then a clean EOF
#
# Where a jump table leads straight to a `syscall`, that call goes round Nearwire with no trap. Here a read
# in ordinary clang -O2 code misses 1000 bytes that are in the ring, and reports a clean end of file.
#
# `control` builds it with -fno-jump-tables.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <arpa/inet.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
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
int main(int count, char **arguments) {
  struct sockaddr_in to = {AF_INET, htons(7000), {inet_addr(arguments[1])}};
  int s = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(s, (void *)&to, sizeof to)) return 2;
  char bytes[4096] = "";
  for (int i = 0; i < 3000; ++i) write(s, bytes, 1), read(s, bytes, 1);
  long total = 0, got;
  while ((got = transfer(s, bytes, sizeof bytes, READ)) > 0) total += got;
  printf("%ld bytes, then %s\n", total, got ? "an error" : "a clean EOF");
}
END
clang -w -O2 $([ $control = 1 ] && echo -fno-jump-tables) client.c -o client || exit 2
compare ./client "$PEER"
exit $result
