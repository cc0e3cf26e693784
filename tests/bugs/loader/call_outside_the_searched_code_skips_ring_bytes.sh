#!/bin/bash
# Status: fixed
# Needs: debian-kernel, backstop
#
# A program writes a `syscall` into its own code through /proc/self/mem, after its first socket. It reads past the ring's
# bytes, and reports a clean end of file.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/own_code.sh
. "$(dirname "$0")/scenarios/own_code.sh"

# The program's constants have a `syscall` too, which would keep it on TCP if they were executable.
gcc -w -DCONTROL=$control -Wl,-z,separate-code client.c -o client || exit 2
compare_tails ./client code_by_proc
need_call_turned_back
exit $result
