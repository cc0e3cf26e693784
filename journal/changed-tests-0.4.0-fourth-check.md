# The tests that changed for 0.4.0: a fourth check

A model that did not write the change read each changed or deleted line in `tests` and `tools/chaos`, from commit 4fa5591 to b8ca0a3 and in the fleet's changes that followed it, and compared moved code with its original.
Where something was run, the finding says so. Tests that were only added, or only lost the mark of an open bug, are not listed.

The rules and the four verdicts are those of [the first check](changed-tests-0.4.0.md). **One time limit was loosened, and has been put back. No test is left loosened.**

## Checks, limits and timing that changed

| Test | Change | Finding |
|---|---|---|
| `dup2_races_guests_new_descriptor.py` | It no longer tries again after `EBUSY`, and has a second 4 s with 64 acceptors. The open copy, `dup2_beside_busy_acceptors_gives_ebusy.py`, is deleted. | **As strict,** and as its first form. Its first 4 s are the deleted script's case. At 4fa5591 it failed 1 run of 5 on 3 busy cores, so one pass proves little. |
| `die_on_unread_bytes` in `endings.cpp` | It waits for a free chunk in the pool before its 6-byte write. | **As strict.** The old one demanded a ring for a write to a full pool, which by design spills. The write, its demand for a ring and the checks of the reset stay, and the pool must now get room. |
| `record/idle_helpers.py`, for four new scripts | A program was given 140 s to answer in place of 20 s, because waits for a frozen agent stretched on busy cores. | **Loosened, and taken back.** That was the scripts' only bound on a wait that the manual gives as 5 s. [The wait is fixed](bugs/busy_cores_stretch_wait_for_agent.md), and the limit is 20 s again. |
| `top_ends_when_agent_pauses.py` | It stops the supervisor before the worker, and resumes them in the other order. | **As strict.** A running supervisor kills a stopped worker, so the old order could test a restart in place of a pause. The limits and the verdict are the same. |
| `keep_queue` in `fleet/hosts.py` | Both ends of its flow have receive buffers of 8 MiB. | **As strict.** A packet that was dropped there made the queue shallower. Its rate and depth are the same. |
| `pause_after_migration_without_fleet_resets.py` | The pause lasts 5.5 s in place of 2.5 s, with a reload in it. The exchange just before it is gone. | **As strict.** The first 2.5 s are the old pause. A connection that is lost before it now fails the last exchange. |
| `Simulation::silence` | The dead VM's host also says that nothing of it remains. | **As strict.** The agent now sends that word. No seed or rule was removed, and six seeds were added. The simulation never says that bytes or a link remain there, so only the scripts test those. |
| `Recovery.AChannelThatIsLeftToAChildInTheMiddleOfASweepIsFound` | It reads the process's id from another field. | **As strict.** |

## Moved code and new options

| Tests | Change | Finding |
|---|---|---|
| 18 scripts of `bugs/hands`, and `roles.py` | Shared programs moved to `parts.py`, `sandbox.py` and `main_thread.py`. | **As strict.** The bodies are the same. |
| 10 of `bugs/containers` | Programs moved to `traffic.py`. | **As strict.** The shared reader takes a new socket for each try to connect, and the echo prints a line that is not judged. |
| 7 of `bugs/operator` | A program, a disk and a verdict moved to `rig.py`. | **As strict.** The sizes, sleeps and limits are the same. |
| 6 of `bugs/fleet`, and `hosts.py` | Set-ups and cases moved to four modules. A queue can be filled at once. | **As strict.** The firewall's rule and the limit of 2 s are the same, and the option is off for the old scripts. |
| 5 of `bugs/programs` | They use the server of `tail.sh`. | **As strict.** It sends the same bytes. It waits 60 s for a client in place of 20 s, but each run still has 10 s. |
| 3 of `bugs/guards` | Bodies moved to `idle_loop.py` and `crowd.py`. | **As strict.** `idle_epoll_loop_keeps_unused_channel.py` still exits with 1 on 0.3.0. |
| 3 of `bugs/record` | Bodies moved to `worker_kills.py`, `taking.py` and `served.py`. | **As strict.** `agent_killed_in_hand_back_without_note.py` exits with 1 at 4fa5591. |
| `threads/rig.py`, `shared_write.py` | They have options for two new scripts. | **As strict.** They are off for the old ones. `write_under_way_hides_reset_from_outside_reader.py` exits with 1 at 4fa5591. |
| `armed_one_shot_sees_hand_back_as_hang_up.py` | Its program moved to `watchers.py`. | **As strict.** It has the same rounds and verdict. Its registration now has the descriptor as its data. |
| `test_agent_networks.py`, `ring_counts.cpp` | A firewall's set-up and a search of the mappings became functions. | **As strict.** |

## The checker's own changes

Another model read these, and did not run them.

| Test | Change | Finding |
|---|---|---|
| `call_outside_the_searched_code_skips_ring_bytes.sh`, `own_code.sh` | The open script shows two other cases. | **As strict.** Its old cases, `constant_as_linked` and `code early`, must now pass in two new scripts. The mark needs only one of the two new cases to fail, as before. |
| `killed_spawner_leaves_hung_child.py`, `tracing.py` | The body is in `orphans.py`, and `kill_vfork_child` is split. | **As strict.** The stops, their order, the 10 s and the verdict are the same. |
| `test_generated_code.py` | `socket` is imported after the early use. Its new test of earlier changes expects rings for `cc` and a jump, and TCP for `0f05`. | **As strict.** No bar changed, and the early cases now come before the first trigger. The new test checks only the path; `call_written_before_first_socket_skips_ring_bytes.sh` checks the bytes. |

## After this check

`Survey.IsNotWholeIfItRanOutOfFiles`, a new test, failed under UBSan. That needs two files the first time that it checks a type, and the test leaves one.
The test now makes one survey before it lowers the limit, and demands that this one is whole. Its limit and its checks are the same.
A model that did not write this change read it and ran it 330 times, and found it **as strict.**
