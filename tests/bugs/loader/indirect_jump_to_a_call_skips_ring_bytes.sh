#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A switch or a computed goto leads straight to a `syscall`, in a form that the search did not know: another code model,
# a very long table, a retpoline, or a function with no unwind table. The read passes the jump that redirects it, skips
# the ring's bytes, and reports a clean end of file.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include "tail.h"
ssize_t own_read(int, void *, size_t);
int main(void) { read_tail_and_exit(warm_connection(), CONTROL ? read : own_read); }
END
gcc -w -fPIE -c -DCONTROL=$control client.c || exit 2
write_routine() { # the way to the labels, and the choice that leads to the call
  cat >routine.c <<END
volatile int choice = $2;
long own_read(int descriptor, char *bytes, long size) {
  long number = 0, file = descriptor;
  $1
  asm volatile("syscall" : "+a"(number) : "D"(file), "S"(bytes), "d"(size) : "rcx", "r11", "memory");
  return number;
}
END
}
write_switch() { # the number of cases
  some() { seq -f 'case %.0f:;' "$1" 5 $(($2 - 1)); }
  write_routine "number = size >> 40; switch (choice) {
    $(some 0 "$1") file = 0; $(some 1 "$1") size = 16; $(some 2 "$1") bytes += 1024; case $1: break;
    $(some 3 "$1") number = 19; break; $(some 4 "$1") number = 20; break; default: number = 1; }" "$1"
}
write_goto() { # the address that the distances count from
  write_routine "static void *volatile stored = &&one;
    static const int distances[] = {0, &&two - &&one, &&three - &&one, &&four - &&one};
    void *first = $1; asm(\"\" : \"+r\"(first) : : \"memory\");
    goto *(first + distances[choice]);
    one: number = 1; two: size = 16; three: bytes += 1024; four:" 3
}
try() {
  echo "$*"
  "$@" -w routine.c client.o -o client || exit 2
  compare_tails ./client
}
bare=-fno-asynchronous-unwind-tables

write_switch 5
try clang -O2 -mcmodel=medium
try clang -O2 -mcmodel=medium $bare -static-pie
try clang -O2 -mcmodel=large $bare
try gcc -O2 -mcmodel=large $bare
write_switch 17000
try clang -O2
write_goto '&&one'
try gcc -O2 $bare
try gcc -O2 $bare -fno-pie -static
try gcc -O2 -mindirect-branch=thunk
try gcc -O2 -mindirect-branch=thunk-inline $bare
write_goto stored
try gcc -O2
exit $result
