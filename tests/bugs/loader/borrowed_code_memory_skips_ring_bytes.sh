#!/bin/bash
# Status: fixed
#
# As call_in_a_generators_memory_skips_ring_bytes, on a kernel without the backstop. The program takes the memory before
# its first socket, or while it has rings.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >maker.c <<'END'
#include "tail.h"
void *ffi_closure_alloc(size_t size, void **code);
void *make(void) {
  void *code;
  return memcpy(ffi_closure_alloc(64, &code), OWN_READ, 5), code;
}
END
cat >client.c <<'END'
#include <dlfcn.h>
#include "tail.h"
static void *make(void) { return ((void *(*)(void))dlsym(dlopen("./maker.so", RTLD_NOW), "make"))(); }
int main(int count, char **arguments) {
  void *code = strcmp(arguments[1], "before") ? 0 : make();
  int s = warm_connection();
  read_tail_and_exit(s, CONTROL ? read : code ?: make());
}
END
gcc -w -shared -fPIC maker.c -o maker.so -l:libffi.so.8 && gcc -w -DCONTROL=$control client.c -o client || exit 2
for when in before after; do
  compare_tails ./client $when
  compare_tails env NEARWIRE_FRONT_END=raw ./client $when
done
exit $result
