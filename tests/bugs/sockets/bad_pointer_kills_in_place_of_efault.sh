#!/bin/bash
# Status: fixed
# Ringless: It checks a call that the library handles with or without rings.
# Prints: Bad address
#
# Two calls read the program's pointers unguarded, and die of SIGSEGV where the kernel gives EFAULT: fexecve with a
# bad environment, and open with a bad path in a static program that has installed a seccomp filter.
#
# `control` gives good pointers.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >calls.c <<'END'
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>
int main(int count, char **arguments) {
  void *page = mmap(0, 4096, atoi(arguments[2]) ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  struct sock_fprog filter = {1, &allow};
  socket(AF_INET, SOCK_STREAM, 0);
  if (!strcmp(arguments[1], "fexecve")) fexecve(open("/bin/true", O_RDONLY), arguments, page);
  else if (!prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) open(page, O_RDONLY);
  printf("%m\n");
}
END
gcc -w calls.c -o dynamic && gcc -w -static calls.c -o static || exit 2
compare ./dynamic fexecve $control
compare ./static open $control
exit $result
