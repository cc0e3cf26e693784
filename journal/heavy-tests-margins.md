# How near the heavy tests come to their bars

## The problem

The tests of real programs, the raw front end, threads, the differential set and the benchmarks cost 10 to 300 CPU-seconds each. That is too much to [run them until they fail](tests-that-failed-by-chance.md).
So we read them, and logged both sides of every passing comparison (pytest's `enable_assertion_pass_hook`) and every wait that used over 15% of its limit. Then we looped only the cases that came near.
Most runs shared five cores, on a machine with a load average of 130 to 350.

## What was changed

| Test | Evidence | Cause | Change | After |
|---|---|---|---|---|
| About 100 cases of `raw.*` | A program of their shape had no byte on rings in 2 of 200 fresh labs. The cases themselves were not seen to fail | They pass all their bytes just after two eager waits of 30 ms. The median pairing took 6 ms, but one in 100 took over 60 | `NEARWIRE_EAGER=patient` waits 20 s | 0 of 300, of which two waited 65 ms |
| `raw.go_library`, pairings | A whole run had 45, for a bar of 50 | Only 37 of the connections of Go 1.19's `net` carry bytes. The rest are paired if the agent beats their close. Under load there were 58 to 65, so probably an idle machine is the hard case | `net` needs 35, which is weaker. `net/http` needs 500, and had 727 or more | Not tried on 32 idle cores |
| `raw.go_library`, share | The newest `net/http` had 0.63 to 0.74 in 11 runs, for a bar of 0.6 | Two tests send megabytes to a server that does not read, and two write until they are cut off | They are counted apart, like their kin. The bar is 0.65 | 0.78 to 0.88, in 7 runs |
| `raw.unharmed` | 57 to 252 s in ten whole runs, of 600 | Most of it is 3,000 cancellations of a spinning thread in each program. Probably each costs a time slice when the two share a core | The file may take 1,800 s. Each program keeps its 120 s | |
| `programs.hand_back` | One run caught only 4 hand-backs, and needs one. Others caught 14 or more | The set-up must hit a moment | The load is repeated if none was caught | 22 of 22 |
| `programs.hand_back`, `programs.idle_child` | By reading | A fixed number of exchanges had to outlast the first pairing | They wait for it | 20 of 20 |
| `programs.idle_child` | By reading | Python forgets a signal that reaches a child before it has returned from `fork` | A pipe wakes the child | 10 of 10 |

Two other cures for the first row were weighed. A longer `wait` for everybody would delay each of Go's connections whose other end is never accepted.
Waiting longer only if the peer is a socket of the same process needs a search of the sockets, and does not help two processes.

## Stalling the agent on purpose

A thread stopped each lab's agents for 100 ms, half of the time. That turns "one run in 100" into "one in two".

| Tests | Failed |
|---|---|
| `raw.io_uring` and `raw.early_readers`, with `wait` | 9 of 19 |
| Those, `raw.surroundings` and `raw.generated_code`, with `patient` | 0 of 124 |
| The differential cases on rings and spilled, `programs.bulk`, `programs.passing`, most of `programs.holders`, part of `programs.idle_child`, and `threads.companions` | None |

**Wrong turn:** the first try stopped only the worker, and 17 patient cases failed. A supervisor replaces a stopped worker, and no eager call waits for an agent that is absent. Stop both.

## What passed, unchanged

| Test | Runs |
|---|---|
| `placement.planner`; `raw.held_wakes` | 300; 60 |
| `outside.cpython` | 24 |
| `demo`; `raw.go_solo` | 16; 15 |
| `bench_dense`; `differential.sequences`, each with a new seed | 12; 11 |
| `placement.homes` | 9 |
| Each fuzzer, from a new seed | 160 s, where CI gives it 5 |
| The talker of `raw.c_programs`, on calm cores | 250. At most 0.9% of its bytes took TCP, and 10% may |

The other heavy tests had only one to five runs. Their logged margins were wide, but that says nothing of a rare race.
The models and the simulation's search have no seed and no clock. The fuzzers, the generated sequences and the migrations draw a new seed in each run.
