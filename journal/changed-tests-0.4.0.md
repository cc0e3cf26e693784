# The tests that changed for 0.4.0

A model that wrote none of the changes checked every changed or deleted line of an existing test, from release 0.3.0 to commit 395bc91.
For a bug's script, it checked each change since the script was added, apart from the removal of an `# Open` line. Tests that were only
added are not listed.

The rules are these. A fault test that fails keeps its limits, timing, workload and seed, and a wrong test is replaced by one as strict.
A check that rings are used may change only where a fix sends that kind of socket to TCP on purpose, and the checks of bytes and errors stay.

Most of the checking was by reading. Where something was run, the finding says so. Each finding begins with one of four verdicts:

- **As strict.** The test demands as much as it did, or more.
- **Follows TCP.** Only a check of rings changed, after a deliberate move to TCP.
- **Mechanism gone.** The code that was tested is deleted, and what a user sees is still checked.
- **Loosened.** The change is against the rules.

A loosened test of the fleet's simulation is deleted, and its case is an open bug. The two CNI tests have their old workload back, but as expected failures: the
system was not fixed. The others were put right during the check. Those corrections were read, and not run.

## Changes that were against the rules

| Test | Change | Finding |
|---|---|---|
| `Fleet.WithNoNextOwnerWhatTheDeadVmSaidLastCountsForASecondOnly` | It is deleted, and so is its replacement, which called a `report_crash` of the simulation. | `report_crash` sent the resets itself, so the replacement passed whatever the agent did. The old scenario now expects the opposite, in `ADeathThatIsMistakenResetsNothing`. A dead VM that still answers is checked by a test of the sweeper, `late_news_spares_answering_dead_vm.py` and `crash_while_worker_restarts_resets_nothing.py`. **One case is weaker than in 0.3.0:** a VM whose `--pid` ends while its agent is stopped keeps its connections if its other programs answer. `crash_while_agent_is_stopped_resets_nothing.py` shows that, and is open. |
| `test_cni.py`, the tests of DEL and GC | They deleted the server's link before waiting for the client's error. | **Loosened, and now kept as an open bug.** The check ran the originals, and both failed: the client had no error in 10 s. Each now runs with the link deleted and with it kept, and the second must fail until [the bug](bugs/cni_del_spares_answering_container.md) is fixed. |
| The sequences' generator | Splices were made rare. | **Loosened, and put right.** Spliced sends had fallen from 4.7% of the steps of ordinary traffic to 0.7%. The added weights had also made deaths and migrations 39% rarer in the mix of endings. The generator is again that of 0.3.0. |
| `Reading.WaitAllFindsItsWayBackToTheRing` | Its writer sends 32 KiB at a time and waits for the reader, in place of one write of 64 MiB. | **Loosened, and put right.** The old workload is back as `Reading.WaitAllBehindOneLongWrite`, without only its check of rings. The paced case keeps the old bar. |
| `second_urgent_byte_drops_first.py` | It accepts `ENOBUFS` from the second urgent send, and repeats that send. | **Loosened, and put right.** TCP gives no such error. The original is kept as the open bug `second_urgent_byte_is_refused.py`. The changed script still exits with 1 on 0.3.0. |
| `test_a_program_under_nearwire_gets_the_socket_as_it_is` | It ran only with the agent paused. | **Loosened, and put right.** It now runs both ways and checks the bytes in both. With an agent it demands the hand-back, which is now deliberate. |

## Streams and splices

| Test | Change | Finding |
|---|---|---|
| `test_iperf3` | It is split in two. A paced run keeps the bar of 90%. The old flat-out run asks for 1 MiB on rings, and its migrations do not wait for ring traffic. | **Follows TCP.** A full ring now spills. The old workload, its 100 migrations and its checks remain. Only the paced run shows that each departure cuts a ring in use, and that rings return afterwards. |
| `test_curl`, `test_socat` | They ask for 1 MiB on rings, in place of 90%. | **Follows TCP.** The workloads and the comparisons of files are the same, and each departure still waits for ring traffic. |
| `test_sshd_with_scp` | It demands that no byte used a ring, and its migrations do not wait for ring traffic. | **Follows TCP.** sshd takes each connection through `exec`. The copies, their comparisons and the 100 migrations remain. |
| `test_nginx_reloaded_under_load` | It leaves out what each body has beyond 1 MiB. | **Follows TCP.** The bar still reads 90%, but with both allowances it comes to about a quarter of all bytes. |
| `test_a_long_write_moves_up_before_it_returns` | It is now `test_a_long_write_arrives_whole`, with no check of rings and no slowed link. | **Follows TCP.** A write that began before pairing stays there. The count and the digest are still checked, and the slow link served only the share. |
| `FlowControl.ABulkStreamComesBack*` | After one stretch, a write of 4 KiB must take the ring. Before, three quarters of a stretch had to. | **Follows TCP.** The repeated stretches were the check of rings itself. |
| `test_bench.py`, the two HAProxy rows | The splicing row must have under 5% on rings, and the copying row over 0%. | **Follows TCP.** The second bar is weak beside the 47% that was measured. |
| `test_bench.py`, the sweep's splicing row | It has moved to `test_splicing_gets_right_answers`. | **Follows TCP.** Wrong answers still fail it. It asserts nothing about the path. |
| `test_haproxy[splice]` | It asks for no rings. | **Follows TCP.** The checking client and the 100 migrations remain. It asserts nothing about the path. |
| `test_spliced_bulk_takes_tcp_and_messages_return_to_rings` | It is now `test_a_spliced_socket_takes_tcp`, and demands that no byte used a ring. | **Follows TCP.** It had lost its second round, which is back. Every message is still checked. |
| `Splice.FromAPipe`, `Splice.ToAPipe` | They ask for no rings during or after the splice. | **Follows TCP.** Every count, byte and error is still checked. |
| `static_echo.cpp` | It writes the rest after a short write. | **As strict** as a right test can be. The check showed that the freezer cuts short a blocked write on plain TCP, so the old program was wrong. Errors still end it, and its client checks each byte. Other tests still demand whole writes. That the freezer caused the one failure is an inference. |
| `soak_hands.py` | A tenth of its ends must have read from rings. Before, 5% of its bytes had to be on rings. | **Follows TCP.** A second run with `--late` also demands hand-overs on unread ring bytes. |
| `hands.py` | It has a late mode. For a while its splices were rarer. | **As strict.** The rarer splices were against the rules, and were undone. Without the late mode it draws what it drew before. |
| `test_a_set_without_ring_sockets_*` | It no longer asks that an idle set drops its bells. | **Mechanism gone.** The shortcut left dead channels mapped. Both connections must still use rings, and `idle_epoll_loop_keeps_dead_channels.py` checks the idle set. |
| `fuzz/ring.cpp`, `simulation/parties.cpp` | They no longer call the writer's wait for room. | **Mechanism gone.** Nothing was asserted about those calls. |
| `ordeal.py` | It has a new constant and a shorter comment. | **As strict.** No check was removed. |

## Forks, hand-overs and endings

| Test | Change | Finding |
|---|---|---|
| Four cases `Child.*OnRings`, and `Child.CannotSeeTheConnectionsThatItsParentMakesLater` | They demand rings only once the child has gone, and the four are renamed. | **Follows TCP.** A fork ends rings. The first case gains a check of bytes. |
| `Child.ThatHasClosedASocketCannotSeeItsLaterBytes`, `SharedEpoll.ChildThatOnlyHoldsTheSet*` | They demand no ring of a socket that the child holds. | **Follows TCP.** The other socket must still use its ring, and the counts and events are checked. |
| `Exec.Into*`, `Exec.WithAnEmptyEnvironment`, `Spawn.*`, `Heir.*`, `Passing.ToAnotherProcess`, `Passing.SocketLivesOnInTheMessage`, `Taking.FromAnotherProcessWithUnreadBytes`, `Child.AndItsProgramAndItsSiblingShareOnePosition`, `SharedEpoll.AnotherProgramGetsTheDataAndNothingElse` | The closing exchange demands TCP, where it demanded rings. | **Follows TCP.** The socket has changed hands. The exchange still checks its bytes. |
| `Fork.OtherWaysToMakeAChild` | It spells out the checks of a shared function. | **As strict.** It still demands rings. |
| `Passing.LeavesAnUrgentMark*` | It sends 100 bytes, in place of waiting for a ring. | **Follows TCP.** It now checks those bytes too. |
| `Exec.AgainAndAgainWithTheStreamsInherited`, `Death.OnUnreadBytesResetsAWriterThatOnceSpawnedAProgram` | They do not wait for a return to rings. | **Follows TCP.** The streams and the reset are checked as before. |
| `Epoll.ChildWaitsOnAnInheritedSet`, `SharedEpoll.*ProgramHearsOfSocketsThatItLacks`, `Confinement.AThreadThatVisitsAnotherNamespace` | They exchange bytes after a hand-back, and demand no rings there. | **Follows TCP.** A rebuilt socket cannot be proved a pair. The last case demands rings of a new connection. |
| `VforkChild.SeesUnreadBytesInEveryWay`, `Limits.NoneAtZeroCostsAChildAByte`, the clients of `test_hand_back.py` | They go on with a new connection after a hand-back. | **As strict.** Only a new connection can have unread ring bytes again. The looks, limits, kills and delays are the same. |
| `test_passed_copies.py` | It waits for the passing, and not for ring traffic. | **Follows TCP.** It checks the same byte, and asserts that the socket stayed on TCP. |
| `test_an_idle_child_leaves_its_parents_records_alone` | It looks for the parent's record, and not for rings. | **Follows TCP.** A fork ends rings, and the record must still be the parent's. |
| `test_a_socket_that_a_process_passes_to_itself_is_a_duplicate` | It no longer counts the holder's marks. | **Mechanism gone.** Such a socket has no mark, and the same reads are checked. |
| `test_an_inherited_connection_is_taken_up_only_once_it_is_busy`, and its scene in `surroundings.c` | It is renamed. It demands redirection from the start, and no ring bytes. | **Follows TCP.** The late redirection is deleted, and the client's verdict is now checked too. |
| `test_a_reader_in_a_memory_cgroup_is_not_charged_for_its_unread_bytes` | It counts mapped channels and bytes outside the kernel, in place of connections on rings. | **Follows TCP.** A shutdown now seals both rings. The limit on memory and the check of bytes are the same. |
| The sequences' driver, on rings | It demands no return to rings after a splice, a change of hands, or a fork on unread bytes by an end that uses its epoll set. Sends on a socket that is pinned by then are left out of the share. | **Follows TCP.** The bars are the same, and every answer is still compared with the kernel's. The excuse for epoll sets is wider than the hand-backs that it stands for. |
| The sequences' driver, on deaths | It no longer dismisses a child before a half-closed peer dies, nor waits after a write to that peer. | **As strict.** Two excuses are gone. |
| Four cases of `pairing_test.cpp`, and one of `backlog_test.cpp` | They are deleted. | **Mechanism gone.** They tested the agent's search for holders. `Child.*`, `Heir.*` and `Passing.*` check the bytes of shared sockets and of those in flight. |
| `heirs.pml`, `test_heirs.py` | They are replaced by `holders.pml` and `test_holders.py`. | **Mechanism gone.** The new model checks the same order of bytes at the same sizes, and that no other process holds a socket on rings. It has seven planted bugs for the former eight. |
| The simulation's heir, its planted bug, and the heir in `fuzz/ring.cpp` | They freeze and copy a ring, in place of reading as an heir. | **Mechanism gone.** Each byte must still be read once, and every copy is now compared. |
| `state_test.cpp` | The state `kInherited` is gone, and a birth may leave a slot. | **Mechanism gone.** A child still may not reach its parent's ring. |
| `scripted_guest.cpp`, `mock_guest.cpp` | They no longer set a deleted field of the offer. | **As strict.** No check was removed. |

## The fleet

| Test | Change | Finding |
|---|---|---|
| `referee.cpp` | An excuse runs from the last challenge, and not from the last answer to a stray SYN. | **As strict.** A challenge used to set that time, at most once in 500 ms, and challenges are 550 ms apart. With that limit put back, 600 fixed schedules gave the same figures. |
| `simulated_vms.cpp`, `simulation.hpp` | Questions and challenges are keepalives, which a stranger answers with a reset unless it has a firewall. | **As strict.** This is what the agent now sends where it has BPF. The schedules, seeds and limits are the same. The stray SYN of an agent without BPF is no longer simulated, and no random schedule has a firewall. |
| `Sweeps.SocketsThatADeadVmStillAnswersOnAreResetUnlessANextOwnerIsAnnounced` | It is deleted, and three tests are added. | **Mechanism gone.** The set of doomed sockets is deleted. A reported crash is checked by `Sweeps.ACrashedVmLosesItsConnectionsToOthersAndNoOther`. The first table has the deaths that no longer reset anything. |
| `Sweeps.ASocketThatOneListingMissesIsFoundByTheNext` | Its peer is now deaf. | **As strict.** The old test demanded the reset of a living connection on a date alone, which was the bug. The late socket must still be found and reset in the same time. |
| `Sweeps.AWaitingConnectIsResetOnlyIfItBeganBeforeTheDeath`, `held_lock_test.cpp` | They use a renamed field and a renamed call. | **As strict.** No check was removed. |
| `test_mixed_fleet.py` | It tells this build from a release by a field of the status, and not by the version. | **As strict.** No check was removed. |

## Getting in, packaging and the rest

| Test | Change | Finding |
|---|---|---|
| `test_a_filter_that_covers_a_container_needs_no_other_assurance` | It is renamed. It demands TCP without the assurance, and rings with it. | **Follows TCP.** Such a container stays on TCP on purpose, and its output is checked both ways. |
| `surroundings.c`, `first_socket_in_handler` | It finds the middle instruction by an offset, and not by a name. | **As strict.** The address is the same, and a named one would no longer be moved. |
| `missed_calls.cpp` | It also takes a short jump to a jump for a redirection. | **As strict.** The jump must still lead to that call's own stub. |
| `decoder_test.cpp` | It also compares the flags with the reference. | **As strict.** No check was removed. |
| `test_io_uring.py` | Two tests have one more scene each. | **As strict.** No check was removed. |
| `test_needs_no_library` | It forbids references to symbol versions, in place of the word `GLIBC`. | **As strict.** The library now defines such versions, and still may need none. |
| `test_systemd.py` | Its container may call `bpf`, and the drop-in has more checks. | **As strict.** Pairing now needs that call, which is a step of the upgrade. |
| `test_running_programs.py` | It also runs from 0.3.0, and knows the new worker by its process and executable. | **As strict.** No check was removed. |
| `Settings.TheShippedFileHoldsTheDefaults` | It also loads the file with its keys uncommented. | **As strict.** No check was removed. |
| `fuzz/control_messages.cpp`, `emulator.py`, `test_containerd.py`, the `CMakeLists.txt` files | They follow a new constructor, take new options with the old defaults, or name new tests. | **As strict.** No check was removed. |
| `.flake8` | Four rules of style are off for the bugs' scripts. | **As strict.** No file that was checked before is affected. |

## The bugs' scripts

| Test | Change | Finding |
|---|---|---|
| `main_thread_exit_resets_connection.py` | It demands rings only in its control. | **Follows TCP.** It still exits with 1 on 0.3.0. |
| `taker_gets_old_bytes_again.py` | It demands rings before the `system` call, and no longer after it. | **Follows TCP.** It still exits with 1 on 0.3.0. |
| `false_eof_on_rebuilt_shared_socket.py` | It demands ring bytes before the hand-back, and no longer after it. | **Follows TCP.** It still exits with 1 on 0.3.0. |
| `hand_back_swallows_reset_and_reader_hangs.py` | It shuts down after the answer has reached the ring. | **As strict.** A shutdown now ends both rings, so the old order would hand nothing back. The race and the verdict are the same, and it still exits with 1 on 0.3.0. |
| `child_reads_closed_connection_in_pool.py` | Its set-up demands a channel in the parent, and not in the child. | **As strict.** The fix is that the child has none. It still exits with 1 on 0.3.0. |
| `stray_netlink_message_kills_agent.py` | It accepts the refusal of its own message. | **As strict.** The refusal is the fix. It still exits with 1 on 0.3.0. |
| `madvise_leaves_old_data_after_dlclose.sh` | It also tries each page that the library had. | **As strict.** It still exits with 1 on 0.3.0. |
| `closefrom_spins_on_private_descriptors.sh` | It gives the assurance about its filter. | **As strict.** Without it two cases would stay on TCP. It still exits with 1 on 0.3.0. |
| `refused_descriptors_fill_the_agent.py`, `mailbox_hole_stalls_agent.py` | Their greeting gives version 4 of the messages. The second also asserts that its session began. | **As strict.** On 0.3.0 they now exit with 2, since its agent refuses that version. With version 3 put back, both exit with 1 there. |
| `grandchild_on_inherited_epoll_set_hears_nothing.py` | It shows the bug on a new connection, and demands rings there. | **As strict.** The first connection now stays on TCP, which hid the bug. The bug is still open. |
| `full_host_worker_takes_long_to_return` | It runs with no other test beside it. | **As strict.** Its limit and its workload are the same. |
| `containers/box.py`, `operator/rig.py`, `sockets/ends.py` | Clean-up survives a vanished cgroup and a reaped process. An unused function is deleted, and a script may bring its own way to connect. | **As strict.** No verdict depends on these. |

## Later changes

Another model, which wrote none of them either, read the changes from 395bc91 to 8cf82f3.

| Test | Change | Finding |
|---|---|---|
| `Fleet.ADeadVmThatStillAnswersLosesItsConnectionsWithinASecond` | It is deleted, together with the simulation's `report_crash`. | **Mechanism gone.** That helper sent the resets itself. A reported crash is still checked by `Sweeps.ACrashedVmLosesItsConnectionsToOthersAndNoOther` and `late_news_spares_answering_dead_vm.py`. The case that the product fails is the open bug `crash_while_agent_is_stopped_resets_nothing.py`, which allows 2 s where the simulated test allowed 1.15 s. |
| `Fleet.AnArrivalLearnsOfAResetThatItMissed` | It is deleted. | **Mechanism gone.** An arrival no longer has all its connections asked, because that reset sound ones. The case is the open bug `lost_reset_hangs_reader.py`, with its workload and limits. |
| `simulated_vms.cpp`, `register_vm` | A new VM's planner gets `suspect_all` in place of `note_arrival`. | **Mechanism gone.** The real sweeper does the same. No seed, schedule or limit changed. |
| `test_changing_hands.py`, the case that executes `bash` | It starts `bash` with `--norc`. | **As strict.** The descriptors, the three reads and the checks are the same. |
| `test_bugs.py` | A script can ask for release 0.3.0. | **As strict.** The time limit and the verdicts are the same for every script. |
