#!/bin/bash
# Status: open
# Fault: A Go or static program that is not root's, has its own seccomp filter and has been replaced on disk opens the new file by `/proc/self/exe`.
# Harm: results
# Rank: 74
# Why: Under the program's filter the loader keeps no descriptor, and only root may follow /proc/self/map_files.
# Prints: its own file
#
# A static program that is not root's installs a seccomp filter, and its file is then replaced. /proc/self/exe should
# still open the running program, but opens the new file.
#
# `control` installs no filter.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >own.c <<'END'
#include <fcntl.h>
#include <seccomp.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char **arguments) {
  if (!CONTROL && seccomp_load(seccomp_init(SCMP_ACT_ALLOW))) return 2;
  if (unlink(arguments[0]) || creat(arguments[0], 0755) < 0) return 2;
  puts(lseek(open("/proc/self/exe", O_RDONLY), 0, SEEK_END) > 0 ? "its own file" : "another file");
}
END
gcc -w -static -DCONTROL=$control own.c -o own -lseccomp && mkdir -m 777 home || exit 2
compare sh -c 'cp own home/$$ && exec setpriv --reuid=65534 --regid=65534 --clear-groups home/$$'
exit $result
