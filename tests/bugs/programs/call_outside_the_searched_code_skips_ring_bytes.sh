#!/bin/bash
# Open: a search of constants would take ordinary programs off rings, and nothing watches a program before its first socket.
#
# A program calls a constant that its linker has put in the executable segment. Or it writes a `syscall` into its own
# code before its first thread or socket. Either reads past the ring's bytes, and reports a clean end of file.
#
# `control` reads through libc.
# shellcheck source=own_code.sh
. "$(dirname "$0")/own_code.sh"

gcc -w -DCONTROL=$control -Wl,-z,noseparate-code client.c -o client || exit 2
compare_tails ./client constant_as_linked
compare_tails ./client code early
exit $result
