#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: Breakpoint 2, read 100 bytes
#
# A user of gdb wants a call's result, and so sets a breakpoint just after the `syscall`.
#
# `control` sets it on the function's first instruction.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >client.c <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/socket.h>
long take(int, void *, long);
asm(".text; .p2align 5; .globl take; .type take, @function; take: endbr64; xor %eax, %eax; syscall;"
    "cmp $-4096, %rax; ret; .p2align 5");
void ready(void) {}
int main(void) {
  char bytes[100];
  socket(AF_INET, SOCK_STREAM, 0), ready();
  printf("read %ld bytes\n", take(open("/dev/zero", O_RDONLY), bytes, 100));
}
END
gcc -w client.c -o client || exit 2
cat >commands <<END
break ready
run
break *take + $((control ? 0 : 8))
continue
continue
END
seconds=60
compare sh -c 'gdb -batch -x commands ./client 2>&1 | grep -oE "^read .*|^Breakpoint 2,|signal SIG[A-Z]*"'
[[ $expected == *"read 100 bytes"* ]] || exit 2
exit $result
