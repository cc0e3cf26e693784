#!/bin/bash
# Status: fixed
# Ringless: It checks how a program starts and runs with the library, which needs no ring.
#
# As copied_code_lands_in_another_stub, with a second thread.
#
# `control` calls the routine where it is.
# shellcheck source=tests/support/scenarios/near_copy.sh
. "$(dirname "$0")/scenarios/near_copy.sh"

compare_copies threaded
exit $result
