#!/bin/bash
# Status: open
# Fault: A program with no thread or socket that executes a static launcher by a `syscall` of its own gives it `LD_PRELOAD`. If the launcher enters a `chroot` and standard error is a socket, the linker's complaint enters the stream.
# Harm: bytes
# Rank: 90
# Why: No code of Nearwire's sees that exec, or runs after it.
#
# A dynamic program with no thread or socket executes a static launcher by a `syscall` of its own. The launcher passes
# LD_PRELOAD into a chroot, where the linker complains on standard error.
#
# `control` executes it through libc.
# shellcheck source=tests/support/scenarios/launcher.sh
. "$(dirname "$0")/scenarios/launcher.sh"

compare_greetings ./dynamic "$([ $control = 1 ] && echo - || echo r)" ./static c
exit $result
