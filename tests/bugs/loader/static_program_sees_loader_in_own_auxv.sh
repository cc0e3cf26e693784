#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
# Prints: my file is multi|my own headers, hello
#
# A static or Go program that asks the kernel about ITSELF is told about nearwire-loader: by
# prctl(PR_GET_AUXV) and /proc/self/auxv (how rustix reads AT_EXECFN and AT_PHDR), and by readlinkat() of
# "exe" in an open /proc/self. A multi-call program that picks its applet from AT_EXECFN so fails with
# "unknown program nearwire-loader". The manual admits only that OTHER processes see the loader.
#
# `control` links the same program dynamically, so that the loader is not used.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >multi.c <<'END'
#define _GNU_SOURCE
#include <elf.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(int count, char **arguments) {
  Elf64_auxv_t vector[64] = {0};
  char name[4096] = "";
  if (!strcmp(arguments[1], "dirfd")) {
    readlinkat(open("/proc/self", O_PATH), "exe", name, sizeof name - 1);
    return !printf("my file is %s\n", basename(name));
  }
  if (strcmp(arguments[1], "prctl") || prctl(0x41555856 /* PR_GET_AUXV, from Linux 6.4 */, vector, sizeof vector, 0, 0) < 0)
    read(open("/proc/self/auxv", O_RDONLY), vector, sizeof vector);
  for (Elf64_auxv_t *each = vector; each->a_type; ++each) {
    if (each->a_type == AT_EXECFN) strcpy(name, (char *)each->a_un.a_val);
    if (each->a_type == AT_PHDR) puts(each->a_un.a_val == getauxval(AT_PHDR) ? "my own headers," : "another file's headers,");
  }
  if (!strcmp(basename(name), "hello")) return !printf("hello\n");
  printf("unknown program %s\n", basename(name));
  return 1;
}
END
gcc -w $([ $control = 1 ] || echo -static) multi.c -o multi && ln -s multi hello || exit 2
for way in prctl proc dirfd; do compare ./hello $way; done
exit $result
