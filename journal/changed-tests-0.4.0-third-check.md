# The tests that changed for 0.4.0: a third check

A model read every changed or deleted line in `tests` and `tools/chaos`, from commit 9ec756b to 9e42b7c, and compared moved code with its original.
It wrote none of the changes in the first three tables. They were only read. Tests that were only added, or only lost the mark of an open bug, are not listed.

The rules and the four verdicts are those of [the first check](changed-tests-0.4.0.md). **No test was loosened.**

## Checks that changed

| Test | Change | Finding |
|---|---|---|
| `SharedEpoll.ChildThatHasClosedAWatchedSocketHearsItsNextOnes` | After its 100 rounds it goes on, for up to 10 s, until both ways are on rings. | **As strict.** The old one stopped arming its one-shots, so a late slot could never be used, and it failed 2 runs in 600. No promise sets a time for that slot. The rounds and the last check stay, and a one-shot must now report a byte that came by ring. |
| `filter_in_vfork_child` in `surroundings.c` | Its bulk of bytes goes over a new connection. | **Follows TCP.** The share and the check of the unread byte stay. The first connection now carries one byte after that, and no longer the bulk. |
| The sequences | They have larger sends, short writes and sleeps. A long send to a peer that resets is no longer cut to 1,000 bytes, and its count is not compared if the kernel's side shows the reset. | **As strict.** Such sends were not made before, and those of up to 1,000 bytes are still compared. The buffers are the same size. A given seed draws other steps. |
| `soak_hands.py`, `hands.py` | Errors count from a crash's start, waits have a limit, half of the sockets have no keepalive, and a worker must be killed in a hand-back. | **As strict,** with more rules. An error's delay may now count from a call of the chatter, as it already did from any other. The run may last a minute longer to get its kill. |
| `referee.cpp`, `crowded.py` | The excuses for a paused partner and a death in transit are gone, as is the allowance for a known delay. | **As strict,** with fewer excuses. No seed was removed. |
| `test_a_half_closed_writers_child_gets_the_true_end` | It has a new name and two more rows. | **As strict.** The old rows have the same outcomes. |

## Earlier loosenings that were taken back

| Test | Change | Finding |
|---|---|---|
| `count_instructions.cpp` | It takes the second dearest call, in place of the cheapest. | **As strict,** and harder to pass. The limits are the same. |
| `test_go_library.py` | The largest tests are no longer repeated to raise the share. | **As strict,** and harder to pass. |
| `test_c_programs.py`, `test_children_get_the_right_front_end` | The links are no longer slowed, and these run with no other test beside them. | **As strict** in their bars. CI no longer tries them under load. |
| `test_chaos.py`, `judge_rings.cpp`, `timeline.cpp` | The checker has no allowance for first bursts or for a small budget. The test judges the record again with 5 MiB allowed, and expects a breach that only the first judgement has. | **As strict.** Whatever failed before still fails, since the same program judges the same record. The miss that was hidden is now an expected failure. |
| `ordeal.py`, `conftest.py` | A share that is met only between 2 s and 20 s is an expected failure. | **As strict.** One that is never met still fails, as does any other check. The bar of 2 s is reported, and is still not enforced. |

## Code that moved

| Test | Change | Finding |
|---|---|---|
| `probe_comes_from_the_server.py` | Its steps are in `walls.py`. The second request follows the first answer's start, and the listeners are closed. | **As strict.** The rules, sizes and times are the same, and each request must still be in a ring. |
| `stopped_accept_takes_next_listeners_connection.py`, `dup2_onto_acceptors_copy_fails.py` | Their bodies are in `listeners.py`, and the tracer is in `rig.py`. The pool calls `accept4`. | **As strict.** The counts, the place of the stop and the verdicts are the same. |
| `reload_loses_tcp_totals.py` | Its sink starts after the rest of 2 s. | **As strict.** The bytes, the wait before the reload and the bar are the same. |
| `drop_in_makes_an_ordering_cycle.py`, `exec_after_remove_resets_connection.py`, `child_of_an_heir_that_closed_its_set_hears_nothing.py`, `held_lock_keeps_host_on_tcp.py`, `test_agent_memory.py`, `test_systemd.py`, `test_running_programs.py`, `test_mixed_fleet.py`, `test_absent_agent.py`, the fleet's scripts, `pair.py`, `rig.py` | Code has moved into shared files, with the old values as defaults. | **As strict.** No check was removed. |
| `recovery_test.cpp`, `sweeper_test.cpp`, `turn_test.cpp`, the fleet's simulation | They follow new fields, or have stubs and hooks. | **As strict.** No limit or check changed. |

## That model's own changes

Another model checked these.

| Test | Change | Finding |
|---|---|---|
| `filter_on_arguments_loses_wake_up.sh` | The launcher vouches for its filter itself. | **As strict.** It fails on 0.3.0, and the launcher's next program still has the library. As before, nothing in it asserts that. |
| `test_generated_code.py` | Code in a file with no call now expects TCP. | **Follows TCP.** The bytes are still checked, and their count is bounded on both sides. |
| `outside_launcher_prints_preload_error.sh`, `inherited_ban_on_rdtsc_kills_musl_program.py` | They have more cases. | **As strict.** The first case of each is the old one, and each fails without its fix. |

After that check, the program of `N56_descriptor_numbers_are_skipped.sh` moved to `numbers.sh`, and now sets the limit that it already has. It still fails without its fix.

## Later changes

The first model also read the others' changes from 9e42b7c to efd415b.

| Test | Change | Finding |
|---|---|---|
| `differential.sequences` | CI draws a fresh seed and prints it, in place of seed 1. | **As strict.** The counts and checks are the same. A failure can now come with no change to the code. |
| `killed_vfork_child_hangs_parent.py`, `published_container_crash_gives_no_error.py`, `unrelated_exit_resets_paused_published_port.py`, `tracing.py` | Code has moved into `kills.py` and `ports.py`. | **As strict.** The kills, addresses, times and verdicts are the same. |

## Changes after the last failures

A model that wrote none of them checked the changes from 6cbef50 to 0065f60. **One test was loosened.** The finding at the top does not cover these.

| Test | Change | Finding |
|---|---|---|
| `fuzz/guest_messages.cpp` | An `Unread` may name `kEverySlot`. The sides and slots of `Widen` and `Probe` are now checked too. | **As strict.** The old rule was wrong, since the guest sends that value. Only `note_unread` gets it. That replaces it with the live slots, and bounds each slot before it is an index. Any other slot out of range still fails. This was only read. |
| `expect_stamp_at_last_byte` in `transfer.cpp` | The sender asks for a receive buffer of 4 MiB. | **As strict.** The bytes, waits, checks and the reader's buffer are the same. The guest lists `SO_RCVBUF` as harmless, so it takes no socket off rings. This was only read. The author saw the plain kernel fail 2 of 1,954 runs, and then 0 of 7,895. That the stamp had no room is inferred, and was not traced. |
| `dup2_races_guests_new_descriptor.py` | It goes on after `EBUSY`. Its old form is the open bug `dup2_beside_busy_acceptors_gives_ebusy.py`. | **Loosened.** It was run on 9ec756b, which lacks the fix, and failed 3 of 5 runs, with `EBADF`. The old form failed 4 of 4, once with `EBUSY`. By reading, it can pass vacuously: it counts no successes, so it passes if every `dup2` gives `EBUSY`. The open bug's mark would excuse that too. Neither form checks that connections came, or that no `accept` failed. A floor on successful calls would close the new gap. |
