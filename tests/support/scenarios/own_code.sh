# shellcheck shell=bash
# Writes client.c, which reads the tail by a `syscall` that it has put where no file's code has one. Its first argument
# says where, and a second has that done before the first socket.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/personality.h>
#include "tail.h"
#ifndef BALLAST
#define BALLAST 1
#endif
#define IS(name) !strcmp(where, name)
enum { kPage = 4096, kData = PROT_READ | PROT_WRITE, kCode = PROT_READ | PROT_EXEC };
_Alignas(kPage) const char constant[kPage] = OWN_READ;
const char ballast[BALLAST] = {1};
_Alignas(kPage) char variable[kPage] = OWN_READ;
extern char first_gap[], second_gap[];
asm(".text; .irp gap, first_gap, second_gap; .balign 4096; \\gap: .fill 4096, 1, 0x90; mov $3, %eax; syscall; ret; .endr");
void *give_up(void) { _exit(2); }
void *protect(const void *page, int protection) { return mprotect(page, kPage, protection) ? give_up() : page; }
void *fill(void *page) { return memcpy(page, OWN_READ, 5); }
void *make(const char *where) {
  if (CONTROL) return read;
  if (IS("constant")) return protect(constant, kCode);
  if (IS("constant_as_linked")) return constant;
  if (IS("variable")) return protect(protect(variable, PROT_READ), kCode);
  if (IS("code")) return protect(fill(protect(first_gap, kData)), kCode);
  if (IS("redirected_code")) return protect(fill(protect(second_gap, kData)), kCode);
  if (IS("code_by_proc")) return pwrite(open("/proc/self/mem", O_RDWR), OWN_READ, 5, (long)first_gap) == 5 ? first_gap : give_up();
  if (IS("code_as_nobody")) return setuid(65534) ? give_up() : make("code");
  if (IS("data")) return personality(READ_IMPLIES_EXEC), fill(mmap(0, kPage, kData, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  int file = memfd_create("code", 0);
  ftruncate(file, kPage);
  void *code = mmap(0, kPage, kCode, MAP_PRIVATE, file, 0);
  return write(file, OWN_READ, 5), code;
}
int main(int count, char **arguments) {
  void *early = count > 2 ? make(arguments[1]) : 0;
  int s = warm_connection();
  read_tail_and_exit(s, early ?: make(arguments[1]));
}
END
