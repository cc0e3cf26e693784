#!/bin/bash
# Status: open
# Fault: On overloaded cores, a reload of uWSGI cuts off more downloads than on TCP, at times several times as many. The client sees each cut.
# Harm: reset
# Rank: 18
# Why: Plain TCP cuts responses off there too, so only the counts of many runs show it.
# Tries: 0
# Needs: quiet
#
# Five copies of uwsgi_reload_truncates_downloads.sh share two cores with six busy loops, three times over. A reload
# then finds uWSGI waiting for room more often under Nearwire than on plain TCP.
#
# `control` sends no SIGHUP.
set -u
export BY_THE_CLOCK=1
cores=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')
taskset -pc "$cores" $$ >/dev/null || exit 2
loops=()
for _ in $(seq 6); do
  timeout 500 sh -c 'while :; do :; done' &
  loops+=($!)
done
trap 'kill "${loops[@]}"' EXIT
for copy in $(seq 5); do
  for _ in 1 2 3; do
    NEARWIRE_LAB=${NEARWIRE_LAB:-programs}$copy "$(dirname "$0")/uwsgi_reload_truncates_downloads.sh" "$@"
  done &
done | awk '/^expected/ { plain += $4 } /^under/ { came += $3; ++runs }
  END { printf "responses cut off in %d runs: %d on plain TCP, %d under Nearwire\n", runs, plain, came
        exit runs == 0 ? 2 : (came > 2 * plain + 4) * 11 }'
