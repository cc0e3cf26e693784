#!/bin/bash
# Status: open
# Fault: A program reads a routine of libc's or Go's that has a `syscall`, then makes that file's code writable, and puts the routine there. The copy can make another call than it meant, such as a write for a read.
# Harm: bytes
# Rank: 97
# Why: The copy has a jump from before the sites got their gates, and gates from the start would slow every process.
#
# As copy_of_libcs_code_lands_in_another_stub, but the program reads the routine before it makes the page writable.
#
# `control` calls the routine where it is.
# shellcheck source=tests/support/scenarios/near_copy.sh
. "$(dirname "$0")/scenarios/near_copy.sh"

compare_copies_in_runtime early
exit $result
