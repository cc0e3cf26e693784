#!/bin/bash
# Status: open
# Fault: Under its own seccomp filter, a program crashes if it copies code that has a system call. A static one also dies of a path at a bad address, and `mlockall` counts Nearwire's stacks.
# Harm: results
# Rank: 75
# Why: Each cure needs calls that the program's filter may kill for.
# Prints: gives -?[0-9]+
#
# A static program installs a filter that forbids rt_sigprocmask. It then dies of a path at a bad address, or of running
# a copy of its own code, and its mlockall counts the spare stacks.
#
# `control` installs no filter.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >three.c <<'END'
#include <fcntl.h>
#include <pthread.h>
#include <seccomp.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
long close_nothing(void);
asm(".text; close_nothing: mov $-1, %edi; mov $3, %eax; syscall; ret");
int main(int count, char **arguments) {
  pthread_attr_t small;
  pthread_attr_init(&small), pthread_attr_setstacksize(&small, 65536);
  for (pthread_t thread, left = 50; left > 0; --left) pthread_create(&thread, &small, (void *)pause, 0);
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  seccomp_rule_add(filter, SCMP_ACT_ERRNO(1), SCMP_SYS(rt_sigprocmask), 0);
  if (setuid(65534) || (!CONTROL && seccomp_load(filter))) return 2;
  char *page = mmap(0, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (!strcmp(arguments[1], "path")) printf("gives %d\n", open(page, O_RDONLY));
  if (!strcmp(arguments[1], "lock")) printf("gives %d\n", mlockall(MCL_CURRENT));
  if (!strcmp(arguments[1], "copy") && !mprotect(page, 4096, PROT_READ | PROT_WRITE | PROT_EXEC))
    printf("gives %ld\n", ((long (*)(void))memcpy(page, close_nothing, 13))());
}
END
gcc -w -static -pthread -DCONTROL=$control three.c -o three -lseccomp && ulimit -l 8192 || exit 2
for step in path lock copy; do
  compare ./three $step
done
exit $result
