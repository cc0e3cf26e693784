#!/bin/bash
# Status: fixed
#
# A read() made by code that was generated at run time goes past the bytes in the ring, and reports a clean
# end of file.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
int main(void) {
  int s = warm_connection();
  void *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(code, "\x31\xc0\x0f\x05\xc3", 5);  // xor %eax, %eax; syscall; ret
  ssize_t (*take)(int, void *, size_t) = CONTROL ? read : code;
  read_tail_and_exit(s, take);
}
END
gcc -w -DCONTROL=$control client.c -o client || exit 2
compare_tails ./client
exit $result
