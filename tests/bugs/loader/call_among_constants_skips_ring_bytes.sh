#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A program calls a constant that its linker has put in the executable segment. A `syscall` there was not found, and read
# past the ring's bytes. Each program runs twice, since the second run may use a saved list.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/own_code.sh
. "$(dirname "$0")/scenarios/own_code.sh"

for linking in -pie -static; do
  gcc -w -DCONTROL=$control $linking -Wl,-z,noseparate-code client.c -o client || exit 2
  for _ in 1 2; do compare_tails ./client constant_as_linked; done
done
exit $result
