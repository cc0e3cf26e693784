#!/bin/bash
# Open: no code of Nearwire's runs in that launcher.
#
# A static launcher inherits a seccomp filter that nobody has vouched for, and so does not get the loader. It passes
# LD_PRELOAD into a chroot, where the linker complains on standard error.
#
# `control` leaves out the filter.
# shellcheck source=lab.sh
. "$(dirname "$0")/lab.sh"

cat >step.c <<'END'
#include <seccomp.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **arguments) {
  if (!strcmp(arguments[1], "chroot") ? chroot("jail") : !CONTROL && seccomp_load(seccomp_init(SCMP_ACT_ALLOW))) return 2;
  execv(arguments[2], arguments + 2);
}
END
gcc -w -static -DCONTROL=$control step.c -o step -lseccomp || exit 2
mkdir jail && ldd /bin/echo | grep -o '/[^ ]*' | xargs cp --parents -L -t jail /bin/echo || exit 2
compare ./step filter ./step chroot /bin/echo 220 ready
[[ $expected == "220 ready"* ]] || exit 2
exit $result
