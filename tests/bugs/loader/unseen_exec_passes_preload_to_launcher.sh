#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
#
# A dynamic program with no thread or socket executes a static launcher by a `syscall` of its own. The launcher passes
# LD_PRELOAD into a chroot, where the linker complains on standard error.
#
# `control` executes it through libc.
# shellcheck source=tests/support/scenarios/launcher.sh
. "$(dirname "$0")/scenarios/launcher.sh"

compare_greetings ./dynamic "$([ $control = 1 ] && echo - || echo r)" ./static c
# A launcher that vouches for its filter must look at the next program too.
for launcher in static dynamic; do
  compare_greetings ./$launcher fv ./static c
  compare_greetings ./$launcher fvc
done
exit $result
