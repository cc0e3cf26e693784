#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
#
# A program copies a redirected routine to a place nearby. The copy's jump misses its stub by that distance, and lands in
# another with no fault, so a read becomes a write.
#
# `control` calls the routine where it is.
# shellcheck source=tests/support/scenarios/near_copy.sh
. "$(dirname "$0")/scenarios/near_copy.sh"

# shellcheck disable=SC2119
compare_copies
exit $result
