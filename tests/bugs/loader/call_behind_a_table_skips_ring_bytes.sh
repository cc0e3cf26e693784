#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
# Prints: 1000 bytes, then a clean EOF
#
# A program's hand-written read() follows a small table of constants in its text. The search takes the
# `syscall` for data, so it is not redirected, and yet the process gets rings. The read goes past the bytes in
# the ring, and reports a clean end of file.
#
# `control` leaves the table out.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <arpa/inet.h>
#include <stdio.h>
#include <unistd.h>
asm(".text\n.if " TABLE "\ntable: .long 1, 2, 3, 4, 5, 6, 7, 8\n.endif\n"
    ".type take, @function\ntake: xor %eax, %eax; syscall; ret\n");
ssize_t take(int, void *, size_t);
int main(int count, char **arguments) {
  struct sockaddr_in to = {AF_INET, htons(7000), {inet_addr(arguments[1])}};
  int s = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(s, (void *)&to, sizeof to)) return 2;
  char bytes[4096] = "";
  for (int i = 0; i < 3000; ++i) write(s, bytes, 1), read(s, bytes, 1);
  long total = 0, got;
  while ((got = take(s, bytes, sizeof bytes)) > 0) total += got;
  printf("%ld bytes, then %s\n", total, got ? "an error" : "a clean EOF");
}
END
gcc -w -DTABLE="\"$((1 - control))\"" client.c -o client || exit 2
compare ./client "$PEER"
exit $result
