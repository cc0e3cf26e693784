#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: the heap grew by 3000 MB
#
# The program grows its heap to 3 GB and touches none of it.
#
# `control` is position-independent.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >client.c <<'END'
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>
long take(int, void *, long);
asm(".text; .p2align 5; take: test %edi, %edi; xor %eax, %eax; syscall; cltq; ret; .p2align 5");
int main(void) {
  int megabytes = 0;
  take(socket(AF_INET, SOCK_STREAM, 0), 0, 0);
  while (megabytes < 3000 && sbrk(1 << 20) != (void *)-1) ++megabytes;
  printf("the heap grew by %d MB\n", megabytes);
}
END
flags=(-no-pie)
((control)) && flags=()
gcc -w "${flags[@]}" client.c -o client || exit 2
compare ./client
[[ $expected == *"by 3000 MB"* ]] || exit 2
exit $result
