#!/bin/bash
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
#
# A launcher installs a filter that allows everything, vouches for it, and runs a command by `system` and by `popen`.
# So does one whose first thread is that of `aio_read`.
#
# `control` executes the same shell by `execl`.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >launcher.c <<'END'
#include <aio.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(int count, char **arguments) {
  const char *command = "echo has:$(grep -om1 libnearwire /proc/$$/maps)";
  struct sock_filter allow = BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW);
  struct sock_fprog filter = {1, &allow};
  if (*arguments[1] == 'f' && (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)))
    return 2;
  int ends[2];
  pipe(ends);
  struct aiocb reading = {.aio_fildes = ends[0], .aio_buf = ends, .aio_nbytes = 1};
  if (*arguments[1] == 't' && aio_read(&reading)) return 2;
  setenv("NEARWIRE_SECCOMP_TRIAL", "yes", 1);
  if (CONTROL) execl("/bin/sh", "sh", "-c", "eval \"$0\"; eval \"$0\"", command, NULL);
  system(command), pclose(popen(command, "w"));
  if (strstr(getenv("LD_PRELOAD"), "libnearwire")) puts("the name stays");
}
END
gcc -w -DCONTROL=$control launcher.c -o launcher || exit 2
seconds=120
try() {
  came=$(run vm1 -- "$@")
  printf '%s\n  expected: has:libnearwire, twice\n  came:     %s\n' "$*" "$came"
  [[ $came == has:* ]] || exit 2
  [ "$came" = "has:libnearwire has:libnearwire (exit status 0)" ] || result=11
}
try ./launcher filter
try ./launcher thread
exit $result
