#!/bin/bash
# Status: fixed
# Ringless: The cure keeps this program on TCP.
#
# A program calls one of over 4 MiB of constants that its linker has put in the executable segment. So many were not
# searched, and a `syscall` there read past the ring's bytes. Each program runs twice, since the second run may use a saved list.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/own_code.sh
. "$(dirname "$0")/scenarios/own_code.sh"

for linking in -pie -static; do
  gcc -w -DCONTROL=$control -DBALLAST=5000000 $linking -Wl,-z,noseparate-code client.c -o client || exit 2
  for _ in 1 2; do compare_tails ./client constant_as_linked; done
done
exit $result
