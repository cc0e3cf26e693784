#!/bin/bash
# Status: fixed
#
# A program makes a constant, a variable or a changed page of its own code executable, writes to a file that it has
# mapped as code, or makes all its data executable. A `syscall` there was not found, and read past the ring's bytes.
#
# `control` reads through libc.
# shellcheck source=tests/support/scenarios/own_code.sh
. "$(dirname "$0")/scenarios/own_code.sh"

for linking in -pie -static; do
  gcc -w -DCONTROL=$control $linking client.c -o client || exit 2
  for where in constant variable code redirected_code data file; do compare_tails ./client $where; done
done
exit $result
