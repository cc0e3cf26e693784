#!/bin/bash
# Status: fixed
#
# A program writes a read() stub into the middle of a fresh page, and makes the page executable. The search
# takes the `syscall` for data, because zeros come before it. The read goes past the bytes in the ring, and
# reports a clean end of file.
#
# `control` puts the stub at the start of the page.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
int main(void) {
  int s = warm_connection();
  char *page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  char *code = page + (CONTROL ? 0 : 256);
  memcpy(code, "\x31\xc0\x0f\x05\xc3", 5);  // xor %eax, %eax; syscall; ret
  mprotect(page, 4096, PROT_READ | PROT_EXEC);
  ssize_t (*take)(int, void *, size_t) = (void *)code;
  read_tail_and_exit(s, take);
}
END
gcc -w -DCONTROL=$control client.c -o client || exit 2
compare_tails ./client
exit $result
