# The tests that changed with the work on limits

These are the 35 files under `tests` that were changed or deleted from 6286845a to 291025cc, and one that was added and then changed. A tester, a model that wrote none of them, judged them by reading the differences, and did not run them.

| Test | Change | Verdict |
|---|---|---|
| `agent/CMakeLists.txt` | Adds a suite | As strict |
| `agent/test_agent_networks.py` | Waits for the two VMs that may pair to have offered, and for at least two offers in place of exactly four | Slightly looser: the count is no longer exact, and the two VMs that are held on TCP need not offer. It still checks that no channel is made |
| `agent/test_agent_operations.py` | Holds the grants back by a budget of zero in place of a drain | As strict in its checks. It no longer passes through a drain and its undoing |
| `bugs/crashes/exit_in_other_long_cuts_loses_tail.py` | The server whose reader is owed an error is now killed, where it exited | Looser, by design: after a successful exit and a cut of the VM's own link, no error is required within 2 s. No case here bounds that wait if the link never returns |
| `bugs/crashes/exited_vms_own_cut_loses_tail.py` | From open to fixed, with six cases in place of one | Stricter. Its four errors may take 20 s, so it does not check the 2 s. Its control is gone |
| `bugs/fork_and_exec/heir_reads_a_reset_twice.py` | From open to fixed | Stricter |
| `bugs/fork_and_exec/heirs_half_close_under_loss_reads_as_reset.py` | From open to fixed. Also checks the daemon's read, and a killed daemon | Stricter. Its control is gone |
| `bugs/fork_and_exec/killed_spawn_leaves_stale_slot.py` | Its trigger knows a lock's new length | As strict |
| `bugs/known_faults.py` | The page's opening no longer names the overload | As strict. It is text, and no check |
| `bugs/migration/late_reset_in_unseen_dump_reads_as_eof.py` | From open to fixed, with four more kinds of end. Marked as needing no ring | Stricter. The half-closed case is still a fault, and has a new script of its own |
| `bugs/networks/third_vms_routes_send_host_to_tcp.py` | From open to fixed | Stricter |
| `bugs/upgrades/old_host_confirms_pause_and_resets.py` | Deleted | Deleted with its code. The fault that it guarded is back: a host on 0.4.0 counts as having confirmed a pause that it ignores. The journal admits that, and the changelog says that 0.4.0 must be upgraded to 0.5.0 first |
| `containers/test_kubernetes.py` | Expects the chart to be patient only if told so | As strict, for the opposite default |
| `differential/sequences/generate.cpp` | Three more fixed sequences | Stricter |
| `fleet/CMakeLists.txt` | Adds a test | As strict |
| `fleet/census_test.cpp` | Two new cases | Stricter |
| `fleet/following_test.cpp` | One new case | Stricter |
| `fleet/overload_test.cpp` | Two expected failures must now pass, and the seed varies. Checks of the state of overload are gone | Stricter in outcomes. The checks of that state were deleted with their code, but three of them also proved that the load had been reached, and nothing replaces that |
| `fleet/patience_test.cpp` | One new case | Stricter |
| `fleet/simulation.cpp`, `fleet/simulation.hpp` | A host's link can have a rate, which is off by default | As strict |
| `fleet/slow_hosts_test.cpp` | New in this range, and changed afterwards | Looser than when it was added: calm may take 20 or 25 s in place of 8 or 9, and a restart of all agents no longer has to pass with no verdict on a host. Its bound on packets after that restart is halved |
| `fleet/sweeper_test.cpp` | One new case, and one more check | Stricter |
| `fuzz/ring.cpp` | The stand-in socket answers a new question at random | As strict |
| `model/deaths.pml`, `model/test_deaths.py` | A new assertion, and a planted bug that must break it | Stricter |
| `model/recall.pml`, `model/test_model.py` | A new variant with an intruder, and three planted bugs | Stricter, with one narrowing in all variants: a release after a reset no longer delivers bytes or a FIN. The weaker assertions, and the absence of kills, apply only to the new variant |
| `placement/CMakeLists.txt` | Adds a file of tests | As strict |
| `placement/planner_test.cpp` | Loads and expected cores follow the new rules. The bound on a turn's wait falls from 55 to 30 microseconds. One new case | Stricter on waits, and looser in three ways: a home no longer has to be at least 35% busy, so an oversized one passes; the check of half-idle homes also passes with no home, or with all cores but one, and allows a tenth more load; and a shared home may take every core |
| `placement/service.py` | New helpers | As strict |
| `placement/test_homes.py` | Three new cases, of which two were rewritten later | Stricter than at the start. The rewriting loosened those two: a step out is checked after a long turn and not as a late one begins, and a chosen slice is read once and not throughout a second |
| `simulation/parties.cpp` | The stand-in socket answers a new question | As strict |
| `suite/run.py` | Prints more of a failure | As strict. What passes is unchanged |
| `suite/times.txt` | The time of a new suite | As strict |
| `support/scenarios/ended_connections.py` | Optional late ends, and a shared unannounced move | As strict for its earlier users |

`bugs/upgrades/reload_cost_outgrows_connections.py` is not in the table. It judged CPU time, and became the measurement `fleet/measure_reloads.py`. A count in `sweeper_test.cpp` guards its cause.

Another tester judged the retry in `vms/streams.py`, of 347833a8. It is slightly looser: it still needs bytes in a ring, but allows two misses from any cause.
