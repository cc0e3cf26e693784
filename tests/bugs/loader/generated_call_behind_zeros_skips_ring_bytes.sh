#!/bin/bash
# Status: fixed
# Prints: 1000 bytes, then a clean EOF
#
# A program writes a read() stub into the middle of a fresh page, and makes the page executable. The search
# takes the `syscall` for data, because zeros come before it. The read goes past the bytes in the ring, and
# reports a clean end of file.
#
# `control` puts the stub at the start of the page.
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
  char *page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  char *code = page + (CONTROL ? 0 : 256);
  memcpy(code, "\x31\xc0\x0f\x05\xc3", 5);  // xor %eax, %eax; syscall; ret
  mprotect(page, 4096, PROT_READ | PROT_EXEC);
  ssize_t (*take)(int, void *, size_t) = (void *)code;
  long total = 0, got;
  while ((got = take(s, bytes, sizeof bytes)) > 0) total += got;
  printf("%ld bytes, then %s\n", total, got ? "an error" : "a clean EOF");
}
END
gcc -w -DCONTROL=$control client.c -o client || exit 2
compare ./client "$PEER"
exit $result
