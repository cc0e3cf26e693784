#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A program's hand-written read() follows a small table of constants in its text. The search takes the
# `syscall` for data, so it is not redirected, and yet the process gets rings. The read goes past the bytes in
# the ring, and reports a clean end of file.
#
# `control` leaves the table out.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
asm(".text\n.if " TABLE "\ntable: .long 1, 2, 3, 4, 5, 6, 7, 8\n.endif\n"
    ".type take, @function\ntake: xor %eax, %eax; syscall; ret\n");
ssize_t take(int, void *, size_t);
int main(void) {
  int s = warm_connection();
  read_tail_and_exit(s, take);
}
END
gcc -w -DTABLE="\"$((1 - control))\"" client.c -o client || exit 2
compare_tails ./client
exit $result
