#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
# Needs: debian-kernel, backstop
#
# Under the backstop, a program that wrote a `syscall` into its own executable memory kept its rings. An `execve` or a
# `splice` that it made there passed the ring's bytes, and the reader got a clean end of file.
#
# `control` makes both calls through libc.
# shellcheck source=tests/support/scenarios/tail.sh
. "$(dirname "$0")/scenarios/tail.sh"

cat >client.c <<'END'
#include <sys/syscall.h>
#include "tail.h"
// As libc's syscall, for five arguments and a sixth that is 0.
#define OWN_CALL "\x48\x89\xf8\x48\x89\xf7\x48\x89\xd6\x48\x89\xca\x4d\x89\xc2\x4d\x89\xc8\x45\x31\xc9\x0f\x05\xc3"
static long (*call)(long, ...) = syscall;
static int ends[2];
static ssize_t by_splice(int s, void *unused, size_t size) {
  return call(SYS_splice, s, NULL, ends[1], NULL, size, 0);
}
int main(int count, char **words, char **environment) {
  if (count == 1) read_tail_and_exit(0, read);
  void *code = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  int s = warm_connection();
  if (!CONTROL) call = memcpy(code, OWN_CALL, sizeof OWN_CALL);
  if (strcmp(words[1], "splice") == 0) pipe(ends), read_tail_and_exit(s, by_splice);
  dup2(s, 0);
  return call(SYS_execve, words[0], (char *[]){words[0], NULL}, environment);
}
END
gcc -w -DCONTROL=$control client.c -o client || exit 2
compare_tails ./client splice
compare_tails ./client exec
exit $result
