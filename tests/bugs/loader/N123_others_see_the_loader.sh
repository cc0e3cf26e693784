#!/bin/bash
# Status: open
# Fault: Other processes see Nearwire's loader as the executable of a Go or static program, and can open that program's file for writing while it runs.
# Harm: results
# Rank: 2
# Why: Only a privileged process can change its executable, and a traced start of the real file leaves gdb without stacks.
# Prints: shown busy
#
# A static program runs under the loader. Another process finds the loader in its /proc/PID/exe, and may write to the
# running program's file, where it should get ETXTBSY.
#
# `control` is a dynamic program.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >shown.c <<'END'
#include <stdlib.h>
int main(void) { return system("basename $(readlink /proc/$PPID/exe); (: >>shown) 2>&- || echo busy"); }
END
gcc "$([ $control = 1 ] && echo -pie || echo -static)" shown.c -o shown || exit 2
compare ./shown
[[ $expected == "shown busy"* ]] || exit 2
exit $result
