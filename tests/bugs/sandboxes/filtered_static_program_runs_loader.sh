#!/bin/bash
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
# Prints: [1-9][0-9]* bytes restarted
#
# A static program installs a seccomp filter. Opening /proc/PID/exe then gives it the loader, and executing that ends
# it with "nearwire-loader is not run by hand". So it does in a forked child, and under a filter that kills for the
# calls by which the loader would learn its id or test an address.
#
# `control` installs no filter.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >again.c <<'END'
#include <fcntl.h>
#include <seccomp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
void kill_for(int number) {
  scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
  if (seccomp_rule_add(filter, SCMP_ACT_KILL_PROCESS, number, 0) || (!CONTROL && seccomp_load(filter))) exit(2);
}
int main(int count, char **arguments) {
  if (count == 1) return !puts("restarted");
  kill_for(SCMP_SYS(reboot));
  if (!strcmp(arguments[1], "forked") && fork()) return wait(0) < 0;
  char link[64];
  sprintf(link, "/proc/%d/exe", getpid());
  if (!strcmp(arguments[1], "strict")) kill_for(SCMP_SYS(getpid)), kill_for(SCMP_SYS(rt_sigprocmask));
  printf("%ld bytes\n", lseek(open(link, O_RDONLY), 0, SEEK_END)), fflush(stdout);
  execl(link, link, NULL);
}
END
gcc -w -static -DCONTROL=$control again.c -o again -lseccomp || exit 2
for how in plainly forked strict; do
  compare ./again $how
done
exit $result
