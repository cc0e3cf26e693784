# The tests that changed between 0.4.0 and 0.5.0

A test may be replaced only by one as strict, and CI's time was cut on that condition. So a model that wrote none of the changes checked
`git diff -M 88c8cce 54c057a8 -- tests tools/chaos .ci Makefile`. **Each finding comes from reading alone, unless it says "ran".**

Of the bugs' 625 scripts, 498 are the same but for imports, comments and an exception's name, by a comparison of their syntax trees, or of their lines for shell scripts.
The differences of the other 119 were read, as were the eight deleted ones and each rig against its old form.

**The diff missed the worst cases.** The agent's live state moved out of the state folder, so some tests that had not changed went on spoiling files that nothing used.
A search of the tests for each stored file's name found them. Do that whenever a file moves.

## Weaker than in 0.4.0

| Test | Change | Finding |
|---|---|---|
| `stalled_spare_folder_hangs_add` | Deleted with the spare folder | Weaker. No test stalls the store, which must now be in memory. Ran: with the notes' folder there stalled, a hand-back never begins, and its sender goes on after 5 s with no byte lost |
| `chaos`'s full and stalled disks, `confirmed_add_is_forgotten`, `confirmed_depart_is_forgotten`, `stalled_disk_forgets_departure`, `full_disk_refuses_departure`, `full_disk_and_restart_drop_returned_vm`, `stale_state_resets_living_vm`, the two `moved_back_` scripts | Same triggers, in the state folder | As strict about that folder, but they no longer reach the store. Tests in `tests/agent` fill `/run`. None does so under load |
| `package_upgrade_leaves_old_agent`, `new_settings_hang_reload_after_upgrade` | From 0.4.0, in place of 0.2.0 | As strict. The settings that the running release refuses are now `restart_seconds` and `budget = "auto"` |
| `upgrade_installed`, `upgrade_running`, `upgrade_rolling`, `fleet_upgrade` and the scripts that need a release | From 0.4.0, in place of 0.2.0 and 0.3.0 | Weaker. 0.4.0 has today's layout and messages, so no running program meets an agent of another version. Only unit tests in `tests/agent` do that. "Leaves its channel" now follows a migration or a drain, and "kill" is followed by a reload |
| `earlier_releases_program_is_reset_while_departed`, `exec_while_departed_resets_after_going_back` | Open to fixed, by that change of release alone | Weaker. Nothing was fixed: the fault was between 0.3.0 and 0.4.0. The package refuses that upgrade, and `make install` does not |
| `borrowed_call_`, `call_in_a_generators_memory_`, `call_outside_the_searched_code_`, `uprobe_before_a_call_` and `outside_taker_skips_ring_bytes`, `ruby_with_yjit_stays_on_tcp`, `epoll_set_stays_on_tcp_after_system` | Open to fixed, in the emulator under the backstop | Stricter with the hook, and weaker without. The faults remain there, but no script shows them and the list of known faults lacks them. The taker must get `EBUSY`, in place of the bytes. Limits grew for the emulator, from 10 s to 120 s and from 20 s to 200 s |
| `uwsgi_reload_on_busy_cores_truncates_downloads` | Only its control runs | Weaker, slightly. The trigger passed with either verdict, and failed only if it hung or served nothing. `uwsgi_reload_truncates_downloads` is still a gate |
| 14 of the 15 tests that had the machine, `raw.unharmed`, and `chaos` under the sanitizers | Four pinned cores each | Same limits and seeds, beside busier neighbours. Weaker as a search for races, since at most four of their threads run at once. `raw.go_library` missed its bar there, and has the machine again |
| `fleet_crashes`: a worker on a disk that takes nothing | It blocks new files in the store, and no longer deletes the log | Weaker. For a while it blocked files that had moved. Ran: its whole trigger, aimed at the store, fails, since the supervisor has no copy now. That led to [a regression](bugs/full_run_makes_next_worker_forget_fleet.md), whose script passes on 0.4.0. The fix reserves room, so a deleted log or a `/run` that stays full still loses records |
| `test_package.py` | May depend on libbpf | Weaker by need, since the product uses it. It now forbids build tools |
| The scripts on Debian's kernel | The runner boots the emulator | The same verdicts, with 600 s in place of 540 s |

## Weakened, and restored

| Test | What was wrong | Now |
|---|---|---|
| `agent_killed_in_hand_back_without_note` | It spoilt the notes' old folder | It fills the new one. Ran: with the supervisor's spare folder taken out of the product, the old form passed and this one shows the bug |
| `agent_killed_in_hand_back_on_stalled_disk` | Likewise. Aimed at the new folder it passed too, since no hand-back began and so no kill landed | It stalls the whole state folder, and both scripts fail if no kill lands. Ran |
| `command_waits_in_vain_during_downgrade`, `reload_hangs_after_downgrade`, `reload_fails_after_going_back`, `rollback_and_upgrade_runs_the_wrong_program`, `move_to_older_host_resets_paused_vm` | Deleted, although their steps suit any release | They use 0.4.0, with its default of 30 s between probes. Ran: they pass. Not shown to fail |
| `agent_stalls`: a stalled disk loses nothing | It no longer stalled `state.json`, which the agent writes at each change | It stalls 0.4.0's two files again, and one more |
| Files that 0.3.0 stored | Only the live upgrades had opened them | `tests/upgrade/state-0.3.0` has its records and totals. Ran. Those of 0.2.0 have 0.1.0's formats, and its notes have their own test. No test opens 0.3.0's own fleet files or enrolments, and none checked them before |

## As strict, or stricter

| Test | Change | Finding |
|---|---|---|
| `.ci/run`, `tests/suite/run.py` | Two phases | As strict. Ran on a mock project: a failure, a crash, a time-out or a missing program in either phase fails the runner, as does a linter, and `.ci/run` passes that on. A skip is counted and does not fail, as before. A missing tool still fails |
| The list of tests | Rearranged | Ran `ctest -N`: each of 0.4.0's 741 has a counterpart, but for the deleted ones above. Each test is in exactly one phase. The parts of `kernel.debian` and `bench_scenarios` add up |
| The sanitizers | Eight jobs | As strict: the same flags and patterns, and a report still fails |
| `tests/bugs/run.py`, `tests/support/rig` | One runner and one set of parts | Stricter. A crash no longer passes for an open bug, controls run, and a failed `lab down` fails. No verdict changed its sense, and no shorter wait can pass a script |
| The scripts that showed "now and then" | Must show in 8 or 30 tries, or by the kernel's version | Stricter: they passed either way |
| `ordeal.measure`, `chaos` | No expected failure at run time | Stricter. The hard bars are the same, and any number of late shares or early spills passed before. A quarter of the shares, or five ends, may still miss |
| `test_agent_networks`: offers to another host | One connection is busy until the first offer, and then all 50 | A changed workload, with the same assertions. The old one failed a right agent that was slow to refuse. An agent that never holds offers back still fails |
| Twelve other scripts that went from open to fixed | Header only, but for the next three rows | Stricter. Ran: each shows its bug on 0.4.0 |
| `disk_stall_in_hand_back_resets` | No stall. No note may be renamed in the state folder | As strict, with `test_a_hand_back_needs_no_state_folder`, which does stall it |
| `slow_reader_with_own_buffer_trips_user_timeout` | 13 s, not 7 | Stricter |
| `moved_back_plain_copy_resets_living_vm` | The copy includes the link | As strict |
| `fork_keeps_slow_readers_low_mark` | A new set-up, and a second case | Stricter. Ran: it shows on 0.4.0 |
| `killed_spawn_leaves_half_an_index`, `widening_is_lost_while_agent_is_away`, `restored_departure_is_confirmed_unsealed`, `interrupted_uninstall_turns_nearwire_off` | Set-ups that follow the code | As strict |
| `outside_reader_overtakes_stand_in_error` | Has a control | Stricter. It is still open, and its passing variant is a script of its own |
| `downgrade_then_exec_skips_bytes` | Waits up to 2 s for the output of a program that has ended | As strict |
| `drop_in_preloads_static_launcher`, `.ci/lint` | One more case, and plain options for the journal's C | As strict or stricter |
| The two `mptcp_` scripts | On Debian's kernel | As strict |
| The agent's `Backlog`, `Recovery` and tests of a full folder | They read the store, or ask a new worker | As strict. A full store must now take a change, so the refusal is provoked in another way |
| The fleet's simulation and unit tests | New names and one kind of record | As strict: the same seeds, limits and referee. The wait after an arrival is still 1 s. `MissingVm` also counts its reports |
| `test_containerd.py`: the spellings of `runc` | Moved to `test_chart_script.py` | Stricter: containerd judges the result |
| `test_systemd.py`, `test_agent_restarts.py`, `test_layers.py`, the model, Larkspur, the benchmarks and the fuzzers | More cases, or new names | As strict or stricter |

The restored tests were changed by the model that made this check, and nobody else has checked them. Nothing was run in the emulator.

## The checker's own changes

Another model read the changes that this check made to the two `agent_killed_in_hand_back_*` scripts, `test_released_state.py` and one test in `test_crashes.py`. The first three are stricter.
The last is stricter than the form that it replaced, and weaker than 0.4.0's, since it no longer deletes the files.

## The changes after e5ed58dc

A model that wrote none of them read `git diff --diff-filter=MD e5ed58dc f55ec474 -- tests tools/chaos`. No file was deleted, and no time limit or seed changed.

**The diff again missed a case.** `SIGTERM` no longer seals channels, so tests that stop the agent with it had lost that state without changing.

### Weakened, and restored

| Test | What was wrong | Now |
|---|---|---|
| `exec_while_departed_resets_after_going_back` | Its steps were reordered, since 0.4.0 refuses the departure in the old order | The old order is the open script `departure_is_refused_after_going_back`. Ran: the refusal shows, and the bytes arrive |
| `test_changing_hands.py`'s three tests with no agent, and `test_the_agent_ends_in_the_middle_of_hand_backs` | Their stop no longer sealed | They run with `SIGINT` too. Ran |
| `exec_during_rollback_resets` | Likewise | It sends `SIGINT`. Ran |
| The fuzzer of the fleet's messages | Code that left `node.cpp` no longer guided it | `hosts.cpp` and `witnesses.cpp` do |

Nobody else has checked these restorations. The rigs' other stops still send `SIGTERM`. Most of those scripts are about records, totals and crashes, and not all were read.
`apparmor_fails_fork_and_pidfd_getfd` and the open `exec_outside_resets_after_agent_stops` sent it too, and so met no sealed channel. They now send `SIGINT`. About 25 scripts still stop their agent with `SIGTERM` through a rig, and have not been read for this.

### Changed with the product, and as strict

| Test | Change |
|---|---|
| `Adoption.AStopSealsEvenIfItComesBetweenTwoWorkers`, `restart_agent` in `test_agent_restarts.py` | The signals that now mean a stop and a restart |
| `GrowthHasAPriceOnceMemoryIsScarceAndAPoolWithNoShortagesShrinks` | Twelve VMs make memory scarce. It demands the same price and a shrinking, and now also forbids one while memory is spare |
| `mailbox_hole_stalls_agent`, `refused_descriptors_fill_the_agent` | The versions in their greeting |
| `restored_servers_command_skips_unread_bytes` | Another reason from `ss`, and the same bytes |
| `ss_blames_passed_socket_on_missing_library` | The sender keeps its copy, or there would be no reason to check |
| `test_threads_that_find_no_bells_leave_their_rings_to_the_others` | A pipe for each thread. `test_companions.py` has the shared pipe |
| `StoppedRead.IsWokenThoughOtherThreadsWaitOnItsSocket` | It stops at the first wait with no timer, which was the second wait |
| The differential cases that call `expect_rings_unless_rebuilt`, `test_sshd_with_scp`, `test_an_inherited_connection_is_followed_from_the_start` | They demand rings where they demanded TCP, and the same bytes |
| `apparmor_fails_fork_and_pidfd_getfd` | Its first connection ends before the others begin, since they could be accepted out of order. The assertions are the same |
| `test_redis_keeps_its_rings_during_bgsave`, which is newer than e5ed58dc | Its measured saves wait for all 20 connections' rings, and demand that all stay. Its saves among migrations still wait for nothing |
| `test_a_late_runtime_resets_nothing_and_a_crash_on_the_next_host_does`, likewise | The client sends keepalives, so that a segment is sure to come |
| The fuzzer of guests' messages | It skips unknown types, which it skipped as malformed before |
| The fleet's simulator | The same referee and seeds. Agents get less news and overhear less, which is stricter |
| `crowd.cpp`, for `fleet_large` | Idle stand-ins do not tick, and send no rosters. That is a little less traffic, of a kind that real hosts do not send. The churn and limits are the same |

### Stricter, or only larger

`criu_cannot_dump_sleeping_process` went from open to fixed. The backstop's `masked` must now get its bytes, and `wholly_masked` keeps the refusal. The rogue hoards 1,024 connections, and not 300.
`package_upgrade_leaves_old_agent` and `new_settings_hang_reload_after_upgrade` are back, from 0.4.0.

`hand_back_swallows_reset_and_reader_hangs` prints more, and `upgrade_spoils_checkpoints` has a new header. The old modes of `hands.py` draw the same workload.
The rest have more cases or new names: the models, `jobs_test.cpp`, `restart_test.cpp`, `test_rerouting.py`, the tests of placement, `test_layers.py`, the support, and the lists of targets and packages.

## The changes after a5e49123

A model that wrote none of them read `git diff --diff-filter=MD a5e49123 a21ac601 -- tests tools/chaos`. Where reading left a doubt, it planted the fault in the product, or ran the script on 0.3.0.
Most of these bugs were fixed before 0.4.0, so a first series on that release showed nothing.

### Weaker

| Test | What it no longer sees | Why it stays so |
|---|---|---|
| `test_homes.py`: the four tests in which an operator acts | The operator acts while traffic is stopped. A fault that needs a change in the middle of a turn passes | The guest reads an affinity and then sets one, so a right product can lose that race too |
| `test_homes.py`: all tests of seats | They set `NEARWIRE_SPIN=0`. If spinning or yielding kept every exchange from its seat, they would pass | On busy cores a thread that yields needs no seat. Only speed is at stake, and the benchmarks would show it |
| `test_a_seat_ends_when_the_vm_leaves` | The seat may have ended by itself before the departure. Ran: with no release of seats, it failed 3 times in 4 | A stopped pair would lose its seats for being idle |
| `test_homes.py` as a whole | Its agents read a made-up `/proc/stat`, in which idle time runs far too fast. A wrong unit for that time would pass | Real cores are busy |
| `raw.go_library` | Two endless tests need only 1 MB on rings | The scheduler decides their share. Their results are still compared, and the others' bar rose from 50% to 60% |
| `restarts_and_a_move_add_up` | An agent that is only now and then slow to depart or arrive gets another try | The script cannot tell that from its own slowness |
| `uwsgi_reload_truncates_downloads` | No reload meets a new connection's first responses | Plain TCP loses those too |
| `test_layers.py` | `serial`, `inside` and `qemu` may use `fleet`, and `qemu` also `processes` and `reports` | The product needs it |

### Weakened, and restored

| Test | Planted fault | Before | Now |
|---|---|---|---|
| `test_an_affinity_that_someone_sets_stands` | The guest widens the chosen affinity for one plan in four | Passed, since any second might be wide | Fails. The program reads its own cores from `/proc` in each turn, where the guest's instant cannot show |
| `test_blocking_threads_that_take_turns_share_a_core_and_never_meet_it` | The two ends take the same seat, but never at once | Passed | Fails. The server compares its cores with its client's in each turn |
| `test_a_seat_yields_to_an_operator` | A release ignores the operator | Failed 3 of 3, but nothing kept the seat until the operator came | Fails. The server stops its client from the seat |
| `test_a_seat_ends_for_a_thread_that_computes_and_for_its_idle_peer` | The agent releases no seat | Failed, but the peer need not have had a seat | Fails, and both have one |
| `test_idle_child.py`'s caller | None | Wrong bytes before a reset passed `..._leaves_no_gap` | They must be a prefix of the answer |

**The first restoration brought a race back.** Beside busy loops on two cores, one wait for a shared seat took 83 of its 120 s, since a pair that has failed nine times tries only every 4 s.
A pair with no seat after 3 s is now replaced. In 20 runs, half of them on those cores, the slowest test took 11 s.

### As strict, or stricter

| Test | Change | Finding |
|---|---|---|
| `agent_keeps_descriptors_of_ended_programs`, `cni_second_network_is_never_registered`, `killed_worker_frees_successors_blocks`, `make_install_crashes_starting_programs`, `new_worker_waits_for_one_vm` | Set-ups, and what is timed | Ran: each shows its bug on 0.3.0 |
| `connect_during_a_restart_is_reset`, `quick_return_is_taken_for_crash`, `restart_takes_migrated_vm_for_crashed`, `restarts_and_a_move_add_up`, the two `agent_killed_in_hand_back_` scripts | A trigger that misses its moment is tried again | Five misses fail. Ran: the first four show their bugs on 0.3.0 |
| `uwsgi_reload_truncates_downloads` | Eight reloads once buffers have grown, and not 17 by the clock | Ran on 0.3.0: it showed in 2 of 3 runs, and by the clock in 1 of 2. Neither is sure to |
| `error_queue_cuts_waitall_short` | It checks the path of the bytes under test | Ran: it shows with the fix taken out |
| `Worker.SoDoesADelayTooShortToMakeAHeartbeatLate` | A tracer holds the worker up | Ran: it fails if delays are ignored |
| Every open bug's script, and `mailbox_hole_stalls_agent` | More tries, or one more way to show | A fixed bug and a control still have one run. A bug that has only become rarer is noticed later |
| `downgrade_leaves_rings_unsealed` | Its control sends `SIGINT` | The trigger is the same. After `SIGTERM` that control fails: see [its entry](tests-that-failed-by-chance.md) |
| `fleet_crashes`: stale files | A cut of over 1.1 s is made again | It means a cut of 0.5 s. If all are long, it fails |
| `programs.hand_back`, two rigs, and the emulated differential cases | Longer guards against hangs | No promised time depends on them. The cases' waits are the same outside the emulator |
| `chaos` | The first census waits for rest, and each full disk kills an agent | The same bars. The seed draws other faults, and a VM that a migration loses now counts as trouble |
| `solo_test.cpp`, `planner_test.cpp`, `bystander_test.cpp`, `test_advice.py`, the agent's place in `test_homes.py` | They follow new rules | The same limits, and exact counts. Serial computations and full hosts have cases of their own |
| `tests/vms` | The real agent replaces the deleted `host.cpp` and `inner_agent.cpp` | Stricter, with the same scenarios and counts |
| `PartialCut`, and the idle child's `wait` | Expected failures that must now pass | Stricter |
| `test_rerouting.py`, `moves.py`, `test_kubernetes.py`, the backstop's cases, the models, the fleet's simulator, `test_bench.py`, the emulator and the runner | More cases, or support | No assertion went |

## The changes after 199d09e3

A model that wrote none of them read each change to an existing file in `git log -p 199d09e3..8ffa6795 -- tests tools/chaos`. No test was deleted, and no seed changed.
It planted no fault and restored nothing, since it could not show that a stricter form never fails by chance. Nothing was run in the emulator, nor were `chaos` and `raw.go_library`.

### Weaker

| Test | What it no longer sees | The reason, and what remains |
|---|---|---|
| `raw.go_library` | `net` needs over 35 pairings, not 50. Four tests of `net/http` leave the counted share. Two of them join the endless ones, whose 1 MB on rings may now all be theirs | Only 37 connections carry bytes. All results are still compared. `net/http` needs 500 pairings, not 50. Its 65% is of other tests than its 60% was. The first two endless tests could have kept a bar of their own |
| `chaos`: the 5% on rings | A style or third with under 128 MiB may have nothing on rings, if faults excuse it | One excused stream could be a whole group. The whole run's bar is the same, and unexcused bytes have a new one |
| `chaos`: bulk bytes due | A run with none is made again, three times in all. A product that often reports a spent budget, which is an excuse, fails less often | Every other assertion must hold in each run, so no broken promise is tried again |
| `chaos`: hangs | A stall during a broken migration of over 5 s is excused, even if the agent drew that out | The record does not say how long the VM was paused |
| `chaos`: the workload | A broken move is made again, so 70 moves are easier to reach. `status` has 1 s, not 0.1 s, so more samples can excuse | It makes more moves, and each excuse is a real sample |
| `chaos` and the whole suite | The agents' folder is a tmpfs, so a busy disk no longer stalls it by accident | The manual requires memory there. No test stalls the store |
| `restarts_and_a_move_add_up` | **A late error is tried again** if the arrival ended after 1.78 s. From there to 2 s it used to fail. The agent's own slowness counts towards that time | The new host needs two rounds of questions. No error at all now fails, however late the arrival |
| Every script that can miss its moment | 15 starts, not 5. A product that causes a miss in four runs of five passes 96% of the time, not 67% | Two scripts missed every start under load. The others could have kept five |
| `widening_is_lost_while_agent_is_away` | A write that did not need the agent is a miss, and no longer a failure | That is its set-up. The verdict is the same |
| The two `unreported_death_behind_` scripts | Their 2 s begin 0.1 s before `vm add` returns, and not at the crash. A slow `vm add` passes | No agent can know before that command, which may wait for the lock on links |
| Crashes timed by `fleet/partners.py` or by `Host.crash` in `rig/hosts.py` | Slightly: the 2 s begin up to 50 ms before the crash's stamp or the cut's return, and not before the command | The 2 s are the same, and are promised from the crash. `test_networks.py` keeps its old lower bound |
| `keepalive_ends_request_to_paused_peer` | Eight probes, not two, so a cure that takes up to 9 s passes | It adds two kinds of wait, and a connection that must time out. Ran once each: it shows on 199d09e3, and both it and the old script pass on a later build |
| `guest.offers`, `guest.many_peers`, the exec commands of `test_podman.py` and `test_containerd.py` | Pairing that is slow by the clock: up to 6 s, 20 s and about 0.5 s | The 90% is the same. No time is promised |
| `raw.io_uring`, `raw.early_readers`, `raw.surroundings`, `raw.generated_code`, `raw.unharmed`, `test_claimed_wakes.py` | Pairing may take 20 s, not 30 ms | The same assertions. `raw.go_library` and two scripts still use `NEARWIRE_EAGER=wait` |
| `assess_takes_busy_connections_for_short` | The real share is that of the first second over 75%. Rings that seldom carry these connections pass | A low estimate, which is the bug, fails more surely |
| Scripts that call `is_talking` in `rig/namespaces.py` | A stall of up to about 10 s passes for talking. It was 0.3 s | An error or a lasting hang still fails |
| `AgentsStop` in `stop_test.cpp` | A busy process keeps its home only on a loaded host | The product changed. The lightly loaded host has a new case |
| 18 scripts that gained `Needs: quiet` | They no longer run on busy cores | The same limits |

### As strict, or stricter

| Test | Change | Finding |
|---|---|---|
| `tests/suite/run.py`, `pytest.cmake`, `register.py`, the lists of targets | Three phases, and a session for each test | As strict. Ran on a mock project: a failure, a crash, a time-out, a missing program and a failed linter each fail the runner |
| `poll_reports_room_in_hand_back`, which is open | A tracer replaces a race | As strict: it compares two polls, and no longer writes. It has fewer tries. Ran once: it shows in the first |
| The warm-ups of `roles.py`, `ends.py`, `c_client.py`, `programs.hand_back` and nine scripts | They wait for rings | The same verdicts, and the trigger meets rings more surely. A slow pairing no longer fails their set-up |
| `raw.unharmed`, `container_host.py`, `namespaces.py`, `test_agent_memory.py`, `discovery_past_file_limit_`, three scripts that uninstall, `sleeping_poll_fails_when_limit_drops` | Guards against hangs are up to ten times as long | The same verdicts. They notice slowness later, and no promised time depends on them |
| `test_second_errors.py`, `Backlog`, `between_boots.sh`, `test_first_use.py`, the backstop's Redis, `restored_servers_command_skips_unread_bytes`, `uprobe_on_libc_kills_program`, `downgrade_leaves_rings_unsealed`, three scripts whose server exits | They wait for what they assumed | As strict |
| `killed_streaming_container_hangs_default_tenant`, `many_forks` | A larger send buffer, and one more read | Changed workloads, with the same assertions. Not shown to fail |
| `test_workers_killed_at_random_moments`, `test_children_and_agents_are_killed_in_the_same_hand_backs` | They go on until enough kills have landed | As strict: every round is judged |
| `ss_blames_passed_socket_on_missing_library`, `programs.idle_child` | 300 more looks, and a secret for each connection | Stricter |
| `stopped_threads.cpp`, `test_figures.py`, the fleet's simulator, `planner_test.cpp`, `test_homes.py`, `test_holders.py`, the backstop's cases | More cases, or a moved page | No assertion went |

## Each file that shrank or vanished since 0.4.0

The same model read each against its old form, from `git diff -M --numstat 88c8cce..7a881d6b -- tests`. That covers the files that lost three lines or more on balance. Old paths are under `tests/bugs`, and `rig` and `scenarios` are under `tests/support`.

| File | Where its checks went |
|---|---|
| `stalled_spare_folder_hangs_add` | **Gone**, all three: a prompt `vm add` with both folders stalled, a crash's report after 260 abandoned calls, and the error within 2 s. `test_agent_stalls.py` stalls only the state folder |
| `reload_fails_after_going_back`, `reload_hangs_after_downgrade` | In `upgrades`, with the same checks. The second compares the worker's program, and not its version. **Weaker:** their bugs needed 0.3.0 and 0.2.0, and they use 0.4.0 |
| `fleet/test_crashes.py` | No assertion went. Two helpers went with the supervisor's copy. **Weaker:** one test no longer deletes the files, as the first table says |
| `containers/box.py` | All in `rig/box.py`, `commands.py` and `verdict.py`, with the same 110 s |
| `load/steps.py`, `guards/in_lab.py`, `guards/talk.py` | In `rig/roles.py`, `lab.py` and `commands.py`. They checked only set-ups. Silence is now `SILENT` and not `None`, and the four scripts of `load` that call `hear` still fail on it. The guards' wait fell from 30 s to 15 s |
| `rig/roles.py`, `pair.py`, `own_host.py` | Commands and verdicts are in those shared parts. Each check of a set-up remains |
| `rig/ends.py`, `c_client.py` | Likewise. Plain TCP must still be right first |
| `rig/hosts.py`, `namespaces.py` | Calls to the agent are in `rig/agent.py`. `in_time` is the same. A whole script may take 500 s, not 115 s. The checks for root and `$OLD` are gone, and the runner supplies that release. See also `is_talking` and `Host.crash` above |
| `rig/two_vms.py` | `run.py` boots the emulator |
| `test_bugs.py` | In `run.py`: an open bug must show, a fixed one must not, and no verdict fails. Unlike then, an open one has several tries, and a miss starts again |
| `bugs/CMakeLists.txt` | In `register.py`. The eight scripts that ran alone all have `Needs: quiet` |
| `threads/watchers.py`, `waiter_sees_hand_back_as_hang_up` | In `scenarios/watchers.py`, with the same tracer and "20 right, 0 events" |
| `interrupted_uninstall_turns_nearwire_off` | In `upgrades`, with the same signals and verdict. Its installations are in `scenarios/removal.py` |
| `fork_keeps_slow_readers_low_mark` | In `fork_and_exec`. It checks the same mark in two cases. Its set-up is in `scenarios/backlogs.py` |
| `agent_killed_in_hand_back_without_note` | In `hand_back`. The folder is full, where a file stood in its place. It demands the same bytes, and now a kill that lands |
| `idle_loop_on_shared_set_keeps_channel`, `unseen_exec_passes_preload_to_launcher`, `dup2_among_threads_` and `heir_of_set_and_socket_resets_without_agent`, `outside_reader_overtakes_stand_in_error`, `other_tenants_nat_crosses_connections`, `seal_without_spare_files_resets_clean_close` | Moved, with the same verdicts |
| `keepalive_ends_request_to_paused_peer`, `poll_reports_room_in_hand_back` | Moved, and rewritten as above |
| `tests/conftest.py` | The limit on descriptors is raised in `harness.py`. Expected failures at run time are gone, which is stricter |
| `bench/test_bench.py` | Its helpers, and their check of the exit status, are in `bench_helpers.py` |
| `containers/test_containerd.py` | The three spellings are in `test_a_nodes_own_runtimes_stay`, which also runs the script twice |
| `differential/harness/main.cpp`, `operations/CMakeLists.txt` | The same 30 s are in `calls.cpp`. No test went |

## The restored tests of seats and of a cut answer

That model also read 19a45f2e, and did not run it. Each restored case is stricter than the form that it replaced, and none sleeps and then asserts.
One cost: a pair with no seat after 3 s is replaced for up to 120 s, so a product that seats only one pair in ten nearly always passes.
