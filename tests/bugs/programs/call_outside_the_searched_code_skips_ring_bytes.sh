#!/bin/bash
# Open: a search of constants would take ordinary programs off rings.
#
# A program calls a constant that its linker has put in the executable segment. A `syscall` there reads past the ring's
# bytes, and reports a clean end of file.
#
# `control` reads through libc.
# shellcheck source=own_code.sh
. "$(dirname "$0")/own_code.sh"

gcc -w -DCONTROL=$control -Wl,-z,noseparate-code client.c -o client || exit 2
compare_tails ./client constant_as_linked
exit $result
