#!/bin/bash
# Status: open
# Fault: A static or threaded program that copies a routine with a `syscall` to a place in its code nearby, and runs the copy, can make another call than it meant, such as a write for a read.
# Harm: bytes
# Rank: 95
# Why: The copy has Nearwire's relative jump, and the routine cannot be given its instructions back while other threads may run it.
#
# As copied_code_lands_in_another_stub, with a second thread.
#
# `control` calls the routine where it is.
# shellcheck source=tests/support/scenarios/near_copy.sh
. "$(dirname "$0")/scenarios/near_copy.sh"

compare_copies threaded
exit $result
