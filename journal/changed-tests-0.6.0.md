# The last changes before 0.6.0, and their tests

A model that wrote none of them read each change to `src` and to an existing test after `83b94e26`. Each verdict is by reading, unless its row says otherwise.

## Existing tests that changed

| Test | Change | Verdict |
|---|---|---|
| `write_after_killed_peers_fin_reads_reset` | It is now a fixed script, with more calls and an early write | Stricter. It fails on `83b94e26`. It allows 1 ms between the FIN and the write. Its old body stays open, with no tickets |
| `forked_writers_death_reads_as_reset` | It is now a fixed script | Stricter. It fails on `83b94e26`. A quiet writer's case stays open |
| `killed_peers_end_is_dated_coarsely` | It runs with no tickets, and stays open | As strict. The new `killed_peers_end_is_overtaken` has tickets, and fails on `83b94e26`. It leaves 10 ms between its two events |
| Two tests of the planner's sizes | They expect the sizes of a new rule, and two of their six loads changed | As exact. Two new tests state the rule |
| A new test of a half-threaded mesh | It was replaced when the rule changed again | Slightly weaker. It checks each home's size, and no longer that its cores stay the same |
| `test_birth.py`, and the crowd's test | One prints more. The other is busier, for a higher threshold | As strict |
| `scenarios/heirs_reset.py` | It kills the worker before the supervisor | As strict. Both are still stopped first |
| The fleet's schedules | A schedule can be replayed with other losses | As strict, since replay 0 is the old run |
| `test_capture.py`, `test_commands.py`, `test_bulk.py` | They gain assertions | Stricter |

The new scripts `crash_in_agents_restart_reads_as_end_of_file` and `claim_carries_bytes_past_a_block` also fail on `83b94e26`.

## The code

| Change | What was looked for | Finding |
|---|---|---|
| A crowd's quiet processes stay on TCP | A wish or a channel that outlives its process | None. Its counts can race, which only moves a socket's claim |
| The shared listing asks again at every look | | It closes [the gap that was found](promises-of-0.6.0.md#reading-for-races) |
| A ticket dates the peer's end | A reset that reads as an end of file after lost bytes | None. The ring's stamp is of its oldest unread write, and the clocks' error favours the reset. [One gap](bugs/forked_writers_death_reads_as_reset.md) is its author's own finding |
| A successor gives the notice of a crash | The same | None while a keeper lives. But `lab chaos` then found that `bfe0bf75` keeps a descriptor of each earlier keeper, which the reading had missed |
| No claim passes a firewall's rule | A connection that never claims | None. It only delays a claim |
| A cheaper start, `exec` and `fork` | An inherited socket or executable page that is missed | None. The short list of descriptors is used only by a process with one thread |
| A starved worker is not replaced | A hung worker that is kept | None. One that spins or sleeps is still replaced |
| The fleet's index of departures, and its sweeper's wake-up | A stale key, or a lost wake-up | None. The new rules for verdicts were left to the simulation |
| Placement, large files, spinning, `trial`, `capture` and the commands | | None touches a ring's bytes |

## The last fixes

A second model, which wrote none of them, read the fixes of [a slow recovery](bugs/slow_recovery_skips_heirs.md), [a lost FIN](bugs/late_first_ping_loses_fin.md) and [a crash's unread bytes](bugs/crash_drops_unread_ring_bytes.md). It ran nothing.
It found no lost byte or false end of file, and `scenarios/ports.py`, which only gained a function, as strict as before. Three of its four suggestions were taken, and the lost FIN's entry has the fourth.
[The very last fix](bugs/slow_crash_in_agents_restart_reads_as_end_of_file.md) came after that reading.
