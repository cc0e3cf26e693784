#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: read 0123\.
#
# A signal interrupts a read that the program makes by a `syscall` of its own, and the handler makes that code writable.
# If the code gets its instructions back, those before the call run twice, and the read restarts with other arguments.
#
# `control` leaves the protection alone.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >reader.c <<'END'
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>
// Reads three bytes more than it is asked to.
long reader(int, void *, long);
asm(".text; .balign 4096; reader: nop; xor %eax, %eax; {disp32} lea 3(%rdx), %rdx; syscall; ret");
int ends[2];
void on_signal(int number) {
  if (!CONTROL) mprotect(reader, 4096, PROT_READ | PROT_WRITE | PROT_EXEC);
  write(ends[1], "0123456789", 10);
}
int main(void) {
  char text[64] = "", reading[64];
  socket(AF_INET, SOCK_STREAM, 0);
  pipe(ends);
  signal(SIGUSR1, on_signal);
  int parent = getpid(), call = open("/proc/self/syscall", O_RDONLY);
  int length = sprintf(reading, "0 %#x %p ", ends[0], text);
  if (fork() == 0) {
    while (memcmp(text, reading, length) != 0)
      if (usleep(1000), pread(call, text, length, 0) <= 0) return 1;
    return kill(parent, SIGUSR1);
  }
  reader(ends[0], text, 1);
  printf("read %s.\n", text);
}
END
gcc -w -DCONTROL=$control reader.c -o reader || exit 2
compare ./reader
[[ $expected == "read 0123."* ]] || exit 2
exit $result
