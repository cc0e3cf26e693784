#!/bin/bash
# Status: open
# Fault: A Go or static program gets Nearwire's loader if it opens its own `/proc/self/exe` by a symbolic link or by `openat2`.
# Harm: results
# Rank: 74
# Prints: its own file
#
# Except in an exec, the loader changes only a path that ends in `exe`, and only in seven calls.
#
# `control` is a dynamic program.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >self.c <<'END'
#include <fcntl.h>
#include <linux/openat2.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **arguments) {
  struct stat own, opened;
  stat(arguments[0], &own);
  symlink("/proc/self/exe", "link");
  int file = strcmp(arguments[1], "link")
                 ? syscall(SYS_openat2, AT_FDCWD, "/proc/self/exe", &(struct open_how){O_RDONLY}, sizeof(struct open_how))
                 : open("link", O_RDONLY);
  fstat(file, &opened);
  puts(own.st_ino == opened.st_ino ? "its own file" : "another file");
}
END
gcc -w "$([ $control = 1 ] && echo -pie || echo -static)" self.c -o self || exit 2
compare ./self link
compare ./self openat2
exit $result
