# shellcheck shell=bash
# Brings up a lab of two VMs and enters an empty folder. `compare` runs a command on plain TCP and under Nearwire.
# On plain TCP the whole output must match $prints, and the status must be 0 unless that names another.
# shellcheck disable=SC2034  # The scripts read these variables.
set -u
nw=${NEARWIRE:?the path of the nearwire command}
export NEARWIRE_LAB=${NEARWIRE_LAB:-programs}
control=0
[ "${1:-}" = control ] && control=1
ulimit -c 0
work=$(mktemp -d) && chmod 755 "$work" && cd "$work" || exit 2
"$nw" lab up --hosts 1 --vms 2 >/dev/null || { rm -rf "$work"; exit 2; }
trap 'cat "${0%/*}/../ring_witness.fifo" 2>/dev/null; "$nw" lab down; cd /; rm -rf "$work"' EXIT
result=0
prints=$(sed -n 's/^# Prints: //p' "$0")
seconds=10
[ -e /session ] && seconds=120  # The emulated machine is that much slower.
run() { timeout -s KILL "$seconds" "$nw" lab exec "$@" 2>&1 | tr '\n' ' '; echo "(exit status ${PIPESTATUS[0]})"; }
compare() {
  expected=$(run --plain vm1 -- "$@" 2>/dev/null)
  : >"$work/under_nearwire"
  came=$(run vm1 -- "$@" 2>/dev/null)
  rm "$work/under_nearwire"
  printf '%s\n  expected (plain TCP): %s\n  under Nearwire:       %s\n' "$*" "$expected" "$came"
  local whole="^(${prints:?the header has no Prints}) ?(\(exit status 0\))?$"
  [[ $expected =~ $whole ]] || { echo "plain TCP does not print: $prints"; exit 2; }
  [ "$came" = "$expected" ] || result=11
}
