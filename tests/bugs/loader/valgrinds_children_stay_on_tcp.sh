#!/bin/bash
# Status: open
# Fault: The commands that a program starts while it is under Valgrind stay on TCP.
# Harm: speed
# Rank: 70
# Why: A static program under Valgrind would pass the library on unchecked.
#
# A shell under Valgrind starts another shell, which Valgrind does not follow. That lacks the library.
#
# `control` leaves Valgrind out.
# shellcheck source=tests/support/rig/lab.sh
. "$(dirname "$0")/rig/lab.sh"

cat >child.sh <<'END'
echo "has:$(grep -om1 libnearwire /proc/$$/maps)"
END
launcher=(valgrind --quiet --tool=none)
[ $control = 1 ] && launcher=()
seconds=120
came=$(run vm1 -- "${launcher[@]}" sh -c 'sh child.sh; true')
printf 'expected: has:libnearwire\ncame:     %s\n' "$came"
[[ $came == has:* ]] || exit 2
[ "$came" = "has:libnearwire (exit status 0)" ] || result=11
exit $result
