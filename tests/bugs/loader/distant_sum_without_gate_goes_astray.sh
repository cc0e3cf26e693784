#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: read 4
#
# As distant_sum_lands_in_moved_bytes, with all the space below the program mapped, before its first socket or after
# it. The routine has one instruction that can hold the whole jump, or only short ones.
#
# `control` maps nothing there.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >jumper.c <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
extern char reader[];
asm(".text; reader: .cfi_startproc; nop\n" START "\n"
    "mov %edi, %edi; mov %edx, %edx; mov %edi, %edi; syscall; ret; .cfi_endproc");
static volatile long distance;
static char *volatile place;
static __attribute__((noipa)) void aim(char *routine) { place = routine + distance; }
int main(int count, char **arguments) {
  char byte;
  long total = 0, is_late = *arguments[1] == 'l';
  if (is_late) socket(AF_INET, SOCK_STREAM, 0);
  // The last pages hold the stubs by then.
  if (!CONTROL) mmap((void *)0x10000, is_late ? 0x3e0000 : 0x3f0000, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  socket(AF_INET, SOCK_STREAM, 0);
  for (distance = 6; distance <= 12; distance += 2)
    aim(reader), total += ((long (*)(int, ...))place)(open("/dev/zero", O_RDONLY), &byte, 1L);
  printf("read %ld\n", total);
}
END
# shellcheck disable=SC2016
for start in 'mov $0, %eax' 'xor %eax, %eax; mov %rsi, %rsi'; do
  gcc -w -no-pie -DCONTROL=$control -DSTART="\"$start\"" jumper.c -o jumper || exit 2
  for when in early late; do
    compare ./jumper $when
  done
done
exit $result
