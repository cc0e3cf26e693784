#!/bin/bash
# Status: fixed
#
# A program with a connection on rings opens 5,000 files. Each should get the lowest free number, but those of the
# guest's own descriptors were skipped.
#
# `control` opens 1,000.
# shellcheck source=tests/support/scenarios/numbers.sh
. "$(dirname "$0")/scenarios/numbers.sh"

compare_numbers ./dynamic $((control ? 1000 : 5000))
exit $result
