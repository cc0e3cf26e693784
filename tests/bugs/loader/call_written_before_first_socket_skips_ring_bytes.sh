#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A program writes a `syscall` into its own code before its first thread or socket: after mprotect, through
# /proc/self/mem, or once it has changed its user. That was not found, and read past the ring's bytes.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/own_code.sh
. "$(dirname "$0")/scenarios/own_code.sh"

gcc -w -DCONTROL=$control client.c -o client || exit 2
for where in code redirected_code code_by_proc code_as_nobody; do compare_tails ./client $where early; done
exit $result
