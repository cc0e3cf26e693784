#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
#
# A library makes its own calls as a libc does. While one thread keeps calling its `read` routine, another makes its
# page writable and copies the routine to places nearby. A copy's jump then lands in the stub of a `write`.
#
# `control` calls the routine where it is.
# shellcheck source=tests/support/scenarios/near_copy.sh
. "$(dirname "$0")/scenarios/near_copy.sh"

compare_copies_in_runtime late
exit $result
