#!/bin/bash
# Status: fixed
# Prints: 1000 bytes, then a clean EOF
#
# A read() made by code that was generated at run time goes past the bytes in the ring, and reports a clean
# end of file.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <arpa/inet.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **arguments) {
  struct sockaddr_in to = {AF_INET, htons(7000), {inet_addr(arguments[1])}};
  int s = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(s, (void *)&to, sizeof to)) return 2;
  char bytes[4096] = "";
  for (int i = 0; i < 3000; ++i) write(s, bytes, 1), read(s, bytes, 1);
  void *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(code, "\x31\xc0\x0f\x05\xc3", 5);  // xor %eax, %eax; syscall; ret
  ssize_t (*take)(int, void *, size_t) = CONTROL ? read : code;
  long total = 0, got;
  while ((got = take(s, bytes, sizeof bytes)) > 0) total += got;
  printf("%ld bytes, then %s\n", total, got ? "an error" : "a clean EOF");
}
END
gcc -w -DCONTROL=$control client.c -o client || exit 2
compare ./client "$PEER"
exit $result
