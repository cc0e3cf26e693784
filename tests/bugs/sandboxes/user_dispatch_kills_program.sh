#!/bin/bash
# Status: fixed
# Ringless: Such a program must stay on TCP.
# Prints: a socket
#
# A program turns on Syscall User Dispatch and exempts libc's calls, as emulators do. Nearwire must make none from its own code.
#
# `control` leaves the selector at "allow".
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >traps.c <<'END'
#define _GNU_SOURCE
#include <link.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
static volatile char selector;
static int exempt_libc(struct dl_phdr_info *object, size_t size, void *unused) {
  for (int at = 0; strstr(object->dlpi_name, "libc.so") && at < object->dlpi_phnum; ++at) {
    const Elf64_Phdr *part = &object->dlpi_phdr[at];
    if (part->p_type == PT_LOAD && (part->p_flags & PF_X))
      return !prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, object->dlpi_addr + part->p_vaddr, part->p_memsz, &selector);
  }
  return 0;
}
int main(void) {
  if (!dl_iterate_phdr(exempt_libc, 0)) return 1;
  selector = !CONTROL;
  puts(socket(AF_INET, SOCK_STREAM, 0) < 0 ? "no socket" : "a socket");
}
END
gcc -DCONTROL=$control traps.c -o traps || exit 2
compare ./traps
exit $result
