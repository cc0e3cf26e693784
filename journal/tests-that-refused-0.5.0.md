# The tests that kept 0.5.0 from landing

CI refused this release four times, each time for one or two of about 900 tests. An outside model looked for the causes on 0.4.0, and the rates before are its figures unless a row says otherwise.

| Test | Cause | Before | Change | After |
|---|---|---|---|---|
| `uninstall_under_load_...` | On a fast machine its calls used up the client's 28,232 ports | 2 of 2 with fast programs, and 0 of 16 on busy cores | Each caller has its own server address, and a caller's exception is a wrong answer | 0 of 20 on busy cores, where the old test passed too. The outside model had 0 of 2 with 4,000 ports, against 6 of 6 |
| `hand_back_swallows_reset_...` | [One unanswered probe hung the reader](bugs/lost_probe_after_hand_back_hangs_reader.md). That CI met a closing listener is a guess | 0 of 225, but 23 of 23 with the loss forced | The probe is repeated until it is answered | That entry has the rates |
| `kernel.debian.cases` | The first hand-back after a boot waited for a module. Three more cases failed on busy cores. CI's log did not name the case | 10 of 11 boots beside busy loops | The agent loads the module before it pairs. The other three are below | The new script failed 0 of 20 |
| `backstop.programs` | [The lab's migration looked like an unseen close](emulated-tests-that-failed-by-chance.md) | 2 of 16, in our runs | It was fixed earlier. It now has cores of its own too | 0 of 41 |
| `agent_commands` | [No answer waited for the export](bugs/killed_agent_forgets_its_last_change.md) | 0 of 74, but 10 of 10 of our script | It was fixed earlier. A new agent now also waits for a dying one's lock, which it did for only 1 s | No failure since |
| `agent_restarts` | [The first hunt](tests-that-failed-by-chance.md) traced and fixed it | 0 of 329 on 0.4.0 | The same wait for the lock | No failure since. We did not loop it again |
| `upgrade_installed`, which has refused nothing | Its clean-up killed a child that had just ended | Once | `kill_listed` allows that. One test of the lab had the same mistake | Not looped |

## The other cases on Debian's kernel

- `StoppedCall`'s tracer waited 10 s for its thread. Under emulation it already waits 100 s, so we left it.
- `HoldersThatSpliceAtOnce...` took up to 42 s of its 60. Now that [the kernel splices](bugs/killed_splicer_repeats_bytes.md), it takes under 1 s on idle cores.
- `IdleWaitsUseNoProcessor` failed 4 of 100 runs on plain TCP, since an emulated core is charged for its waits for a real one. It now sums ten rounds of the same waits, against the same quarter of the time. We did not measure its new rate under emulation.

## The suite

Sixteen emulators ran in the phase where all tests share the cores, and builds ran beside the tests that need quiet. Four downloads were made by whichever test came first.
Now builds and downloads have a phase before any test, and each emulator has cores of its own. The shared phase starts two thirds as many tests at once. Half was tried first, and by the recorded times takes three minutes more.
Pinning each of its tests was weighed and not built, since many need more cores for a moment than they use on average.
The package's dependencies were at first left to its tests, and are now fetched in that phase too. Many tests still compile a small program.

A failed test now prints its processes' stacks, their namespaces' sockets and the ends of their logs, before it is taken down. Those lines start with `evidence:`.
A shell script has taken its lab down by then, so it prints them only if it runs out of time.

`restarts_and_a_move_add_up` used to start again if it had failed and its arrival had been late. It now judges the arrival before it knows the outcome.

## Failures in our own whole runs

Two runs were made while other work kept the machine at a load of 60 to 90.

| Test | Cause | Change |
|---|---|---|
| `leave_on_a_full_host_deafens_agent` | [The supervisor killed a worker that waited for the lock on links](bugs/held_lock_on_links_kills_worker.md) | Fixed in the product |
| `many_hand_backs_reset_connections` | Each of its 2,000 hand-backs waits for the kernel to close a netlink socket, and together they overran the test's 60 s | [Queued hand-backs share those sockets](bugs/slow_guards_reset_queued_hand_backs.md), and keep them for 20 ms. It then took 16 s or less in five runs, but overran once beside an agent without that change |
| `placement.homes` | [The test forgot the client's home](status-and-two-homes.md) | It demands both homes. A second model read that change, and found it as strict |
| `chaos` under ThreadSanitizer | Errors came after 2.004 s. A VM died in a migration, which takes 1.5 s to judge. Its partner's own migration began after 1.49 s, and the lab took 0.48 s over it, of which the agents had 23 ms. The errors came 35 ms after its end. This is read from the timeline, and is [the earlier near miss](chance-in-the-short-chaos-run.md) | None. No agent can reset a VM that is between two hosts. The test will fail again if the lab is that slow |
| `sockets.changing_hands`, in a run by itself | It read a line that was only half printed, where `PYTHONUNBUFFERED` is set | The number is printed in the same write as its label. A second model read that change, and found it as strict |

## Failures beside the second group of fixes

One whole run and one of the shared phase were made at a load of 40 to 90.

| Test | Cause | Change |
|---|---|---|
| The control of `killed_worker_leaves_dead_sockets_answering` | [A new worker waited for the lock on links](bugs/new_worker_waits_for_lock_on_links.md) | Fixed in the product, but for an agent's first worker |
| The control of `unreported_death_behind_silent_owner_hangs_reader` | Each reply about a missing socket read conntrack's whole table and listed links, and the error waits for the last reply | Fixed in the product. Under load the error took 1.74 to 2.65 s, and now 1.34 to 1.45 s, in 28 runs each |
| `agent_commands` under AddressSanitizer | [A fix of ours kept a failed worker from ending](bugs/failed_start_is_repeated_for_ever.md) | Fixed in the product |
| `raw.unharmed` | Two new routines for signal handlers use a vector register | The test allows them, since the kernel saves those registers for a handler |
| `differential.static` under AddressSanitizer | The program died with no output while gates lay above it, where we take the sanitizer's fixed mappings to have [replaced them](bugs/fixed_mapping_replaces_gate.md) | It has passed since the gates were moved |
| `Sweeps.OrByAnsweringAPing`, in a run by itself | Not found. It reset a connection although pings were answered, once, and passed 128 repeats | It now counts sweeps in place of 400 ms, which cures only the opposite failure |

The next whole run had the machine to itself. We had raised the channel's layout to version 5, and two scripts that greet the agent by hand still named version 4.

## Failures beside the third group of fixes

| Test | What we found |
|---|---|
| `chaos.second_errors`, once in a whole run of b0b93e15 | It failed again in 1 of 419 runs. [`ss --kill` can miss a socket](second-errors-missed-socket.md), with no Nearwire. The test now repeats the kill, and passed 407 runs, which is too few to prove the cure |
| `departed_partner_hears_nothing_of_death_in_transit`, in the same run | It passed 360 more runs. Reading gave [three races](bugs/resumed_partner_resets_vm_in_transit.md), of which the likeliest and one more are fixed |
| `chaos`, in a whole run of 65999078 and then six times of six | Our cure for [the third race](bugs/held_up_agent_resets_resumed_partner.md) made errors late. It passed 11 runs of 11 without that cure. Its author had run the fleet's tests and the simulation, but not `chaos` |
| `differential.static` | [A fix](bugs/distant_sum_in_large_program_goes_astray.md) took its rings, and has been undone |
| `known_faults_page`, in the run of 65999078 | The page was stale after a merge |
| `shutdown_and_close_misdirects_read`, once on overloaded cores | A read took another socket's bytes. [A race with that result](bugs/read_asleep_over_notice_takes_next_files_bytes.md) was then forced and fixed. That it was the same one is not proved. The test passed 75 more runs, 50 of them without the fix |
| `upgrade_spoils_checkpoints` passed once in 587 s, against its usual 66 | Not traced. It may have been building 0.4.0 |

## The fifth refusal, and failures beside the last group of fixes

A whole run of 9ab72490 passed at a load of up to 116. A model also made about 4,950 loaded runs of the newer tests, to look for the next chance failure.

| Test | What we found |
|---|---|
| `differential.cases`, for which CI refused 1e9fc9a4 | [The test waited for a system call that need not come](bugs/stopped_write_needs_no_second_step.md). With a slow tracer it failed 20 of 32 before, and 0 of 64 after |
| `arrived_vms_old_packets_count_as_partition`, 5 of 58 on busy cores | [The product reset a healthy connection](bugs/slow_arrival_behind_queue_counts_as_partition.md). It has failed 0 of 468 since the fix |
| The control of `lost_reset_behind_firewall_hangs_reader`, 1 of 20 and 1 of 400 | The rig's one ARP announcement was lost, and the control's reset with it. The client now speaks first. Another script that sends one packet to a silent, moved VM would have the same risk |
| Three cases of full sockets, and two scripts that warm up | They failed only under delays that we planted, and [were changed](changed-tests-0.5.0-fifth-check.md) |
| libvirt's `test_moves.py`, twice by hand | A new fix made `libvirt add` send connections to TCP for one window. The test allows that now |
