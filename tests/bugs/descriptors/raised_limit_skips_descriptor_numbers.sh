#!/bin/bash
# Status: fixed
#
# A program with a connection on rings raises its limit from 1,024, and opens 5,000 files. The numbers of the guest's
# descriptors, which lay above the old limit, are skipped. So is the loader's, in a static program that had the higher
# limit from the start.
#
# `control` opens 900.
# shellcheck source=tests/support/scenarios/numbers.sh
. "$(dirname "$0")/scenarios/numbers.sh"

compare_numbers prlimit --nofile=1024: ./dynamic $((control ? 900 : 5000))
compare_numbers ./static $((control ? 900 : 5000))
exit $result
