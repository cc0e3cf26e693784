#!/bin/bash
# Status: open
# Fault: A command of `system` or `popen` stays on TCP if its parent has installed a seccomp filter, even one that it vouches for, or has a thread that the library did not see start. So does any child of a program under Valgrind.
# Harm: speed
# Rank: 75
# Why: Those functions execute by calls inside libc, which are not redirected in such a parent.
#
# A launcher installs a filter that allows everything, vouches for it, and runs a command by `system`.
#
# `control` executes the same shell by `execl`.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >launcher.c <<'END'
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(void) {
  const char *command = "echo has:$(grep -om1 libnearwire /proc/$$/maps)";
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  struct sock_fprog filter = {1, &allow};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) return 2;
  setenv("NEARWIRE_SECCOMP_TRIAL", "yes", 1);
  return CONTROL ? execl("/bin/sh", "sh", "-c", command, NULL) : system(command);
}
END
gcc -w -DCONTROL=$control launcher.c -o launcher || exit 2
came=$(run vm1 -- ./launcher)
printf 'expected: has:libnearwire\ncame:     %s\n' "$came"
[[ $came == has:* ]] || exit 2
[[ $came == has:libnearwire* ]] || exit 11
