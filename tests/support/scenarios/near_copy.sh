# shellcheck shell=bash
# `compare_copies` runs a program that copies a routine with a `read` of its own to places nearby, and calls each copy.
# With an argument, the program has a second thread.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >copier.c <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>
extern char reader[];
asm(".text; .balign 4096; reader: nop; mov $0, %eax; syscall; ret; .fill 2048, 1, 0x90\n"
    "nop; mov $1, %eax; syscall; ret; .fill 2048, 1, 0x90");
int main(int count, char **arguments) {
  pthread_t thread;
  if (count > 1) pthread_create(&thread, 0, (void *)pause, 0);
  socket(AF_INET, SOCK_STREAM, 0);
  int zeros = open("/dev/zero", O_RDWR), wrong = 0;
  mprotect(reader, 4096, PROT_READ | PROT_WRITE | PROT_EXEC);
  for (int distance = 128; distance <= 256 && !wrong; distance += 32) {
    char byte = 1;
    long (*routine)(int, void *, long) = CONTROL ? reader : memcpy(reader + distance, reader, 9);
    wrong += routine(zeros, &byte, 1) != 1 || byte != 0;
  }
  printf("%d reads went wrong\n", wrong);
}
END
gcc -w -pthread -DCONTROL=$control copier.c -o copier || exit 2
compare_copies() {
  prints='0 reads went wrong' compare ./copier "$@"
}

# The same for a routine in a library that passes for a libc, beside a thread that keeps calling it. The program reads
# the routine `early` or `late`: before it makes the page writable, or after.
compare_copies_in_runtime() {
  cat >runtime.s <<'END'
  .globl reader; .type reader, @function; .balign 4096
reader: nop; mov $0, %eax; syscall; ret; .fill 2048, 1, 0x90
  nop; mov $1, %eax; syscall; ret; .fill 2048, 1, 0x90
  nop; mov $13, %eax; syscall; ret
  .section .note.GNU-stack
END
  cat >user.c <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
long reader(int, void *, long);
static _Atomic int zeros, wrong;
static void call(long (*routine)(int, void *, long)) {
  char byte = 1;
  wrong += routine(zeros, &byte, 1) != 1 || byte != 0;
}
static void *keep_calling(void *unused) { for (;;) call(reader); }
int main(int count, char **arguments) {
  pthread_t thread;
  char early[9], *volatile code = (char *)reader;
  zeros = open("/dev/zero", O_RDWR), pthread_create(&thread, 0, keep_calling, 0);
  memcpy(early, code, 9), mprotect(code, 4096, PROT_READ | PROT_WRITE | PROT_EXEC);
  for (int distance = 128; distance <= 512 && !wrong; distance += 16)
    call(CONTROL ? code : memcpy(code + distance, *arguments[1] == 'e' ? early : code, 9));
  printf("%d reads went wrong\n", wrong);
}
END
  gcc -shared runtime.s -o runtime.so && gcc -w -pthread -DCONTROL=$control user.c "$PWD/runtime.so" -o copier || exit 2
  compare_copies "$1"
}
