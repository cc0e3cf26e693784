#!/bin/bash
# Status: fixed
# Ringless: It checks that a confined program runs as without Nearwire, which needs no ring.
#
# A launcher confines a service by chroot and a seccomp filter, which here allows everything. The service then
# prints "ERROR: ld.so: object ... cannot be preloaded", since a process with a filter passes LD_PRELOAD on as
# it is. Where standard error is the connection, those bytes go into the TCP stream ahead of the greeting.
#
# `control` leaves out the filter.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >confine.c <<'END'
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <unistd.h>
int main(int count, char **arguments) {
  struct sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  struct sock_fprog filter = {1, &allow};
  if (chroot("jail") || (!CONTROL && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter))) return 2;
  execv(arguments[1], arguments + 1);
}
END
gcc -w -DCONTROL=$control confine.c -o confine || exit 2
mkdir jail && ldd /bin/echo | grep -o '/[^ ]*' | xargs cp --parents -L -t jail /bin/echo || exit 2
peer=$("$nw" lab addr vm0)
try() {
  timeout 10 "$nw" lab exec "${@:2}" vm0 -- socat "TCP-LISTEN:$1" "EXEC:./confine /bin/echo 220 ready,nofork,stderr" &
  run "${@:2}" vm1 -- socat -u "TCP:$peer:$1,retry=50,interval=0.1" -
  wait
}
expected=$(try 7000 --plain) came=$(try 7001)
printf 'expected (plain TCP): %s\nunder Nearwire:       %s\n' "$expected" "$came"
[[ $expected == "220 ready"* ]] || exit 2
[ "$came" = "$expected" ] || result=11
exit $result
