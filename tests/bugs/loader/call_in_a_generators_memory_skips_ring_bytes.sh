#!/bin/bash
# Status: fixed
# Needs: debian-kernel, backstop
#
# A program takes executable memory from libffi's allocator, and writes a `syscall` of its own there in place of a
# closure. That reads past the ring's bytes, and reports a clean end of file.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
void *ffi_closure_alloc(size_t size, void **code);
int main(void) {
  int s = warm_connection();
  void *code;
  memcpy(ffi_closure_alloc(64, &code), OWN_READ, 5);
  read_tail_and_exit(s, CONTROL ? read : code);
}
END
gcc -w -DCONTROL=$control client.c -o client -l:libffi.so.8 || exit 2
compare_tails ./client
need_call_turned_back
exit $result
