#!/bin/bash
# Status: open
# Fault: A static program that is not position-independent has its heap far above 4 GB, where the kernel puts it just behind the program. One that keeps such an address in 32 bits, as old C and Fortran programs do, crashes.
# Harm: results
# Rank: 72
# Prints: the heap is low it holds 7
#
# The heap is the loader's. The program lacks a declaration of `strdup`, so it takes the result for an `int`.
#
# `control` is the same program, dynamic and not position-independent.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >old.c <<'END'
#include <stdio.h>
#include <unistd.h>
int main(void) {
  setbuf(stdout, 0);
  printf("the heap is %s\n", (unsigned long)sbrk(0) >> 32 ? "high" : "low");
  char *copy = (char *)strdup("7");
  printf("it holds %c\n", *copy);
  return 0;
}
END
gcc -w -std=gnu89 -fno-builtin -no-pie "$([ $control = 1 ] && echo -O0 || echo -static)" old.c -o old || exit 2
compare ./old
exit $result
