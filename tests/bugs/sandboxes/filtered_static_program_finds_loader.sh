#!/bin/bash
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
# Prints: /[^ ]*/again restarted
#
# A static program installs a seccomp filter that allows everything, and then looks for its own file by
# /proc/PID/exe or /proc/thread-self/exe. Both lead to the loader, and executing that ends the program with
# "nearwire-loader is not run by hand". Once the loader has stood aside, it knows only /proc/self/exe.
#
# `control` installs no filter.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >again.c <<'END'
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(int count, char **arguments) {
  if (count == 1) return !puts("restarted");
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  struct sock_fprog filter = {1, &allow};
  if (!atoi(arguments[1]) && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 2;
  char link[64], file[4096] = "";
  sprintf(link, "/proc/%d/exe", getpid());
  readlink(count > 2 ? arguments[2] : link, file, sizeof file - 1);
  puts(file), fflush(stdout);
  execl(file, file, NULL);
}
END
gcc -w -static again.c -o again || exit 2
compare ./again $control
compare ./again $control /proc/thread-self/exe
exit $result
