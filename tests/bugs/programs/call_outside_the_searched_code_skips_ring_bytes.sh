#!/bin/bash
# Open: a search of so many constants would hold up ordinary starts, and a write through /proc makes no call that is seen.
#
# A program calls one of over 4 MiB of constants that its linker has put in the executable segment. Or it writes a `syscall`
# into its own code through /proc/self/mem, after its first socket. Either reads past the ring's bytes, and reports a
# clean end of file.
#
# `control` reads through libc.
# shellcheck source=own_code.sh
. "$(dirname "$0")/own_code.sh"

gcc -w -DCONTROL=$control -DBALLAST=5000000 -Wl,-z,noseparate-code client.c -o client || exit 2
compare_tails ./client constant_as_linked
compare_tails ./client code_by_proc
exit $result
