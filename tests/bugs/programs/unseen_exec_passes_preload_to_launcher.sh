#!/bin/bash
# Open: no code of Nearwire's sees that exec, or runs after it.
#
# A dynamic program with no thread or socket executes a static launcher by a `syscall` of its own. The launcher passes
# LD_PRELOAD into a chroot, where the linker complains on standard error.
#
# `control` executes it through libc.
# shellcheck source=launcher.sh
. "$(dirname "$0")/launcher.sh"

compare_greetings ./dynamic "$([ $control = 1 ] && echo - || echo r)" ./static c
exit $result
