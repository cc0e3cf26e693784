#!/bin/bash
# Status: fixed
# Needs: debian-kernel, backstop
#
# A program looks through libc for a `syscall`, and jumps straight to it with a number of its own. No jump
# redirects that way, so the read skips the ring's bytes and reports a clean end of file.
#
# `control` calls `read`.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
void *found;
ssize_t borrow(int, void *, size_t);
asm(".text; borrow: xor %eax, %eax; jmp *found(%rip)");
int main(void) {
  int s = warm_connection();
  if (!(found = memmem(getppid, 16, "\x0f\x05", 2))) return 2;
  read_tail_and_exit(s, CONTROL ? read : borrow);
}
END
gcc -w -D_GNU_SOURCE -DCONTROL=$control client.c -o client || exit 2
compare_tails ./client
need_call_turned_back
exit $result
