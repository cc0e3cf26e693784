#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# Before its first socket a program maps writable code, and PCRE or libffi then maps its own just below. The kernel
# merges the two, and all of it passes for the generator's. The program's `syscall` there reads past the ring's bytes.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
void *pcre2_compile_8(), *ffi_closure_alloc();
int main(int count, char **arguments) {
  long unused[2];
  for (int hole = 0; hole < 4096; ++hole) mmap(0, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  void *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (!strcmp(arguments[1], "libffi")) ffi_closure_alloc(64L, unused);
  else pcre2_jit_compile_8(pcre2_compile_8("a+b", 3L, 0, unused, unused + 1, 0L), 1);
  if (msync(code - 4096, 4096, MS_ASYNC)) return 2;
  int s = warm_connection();
  read_tail_and_exit(s, CONTROL ? read : memcpy(code, OWN_READ, 5));
}
END
gcc -w -DCONTROL=$control client.c -o client -l:libpcre2-8.so.0 -l:libffi.so.8 || exit 2
compare_tails ./client pcre
compare_tails ./client libffi
exit $result
