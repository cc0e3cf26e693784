# The tests that changed for 0.4.0: a second check

A model that wrote none of the changes read every changed or deleted line in `tests` and `tools/chaos`, from commit 62c20d6 to 30ee4e9.
It also read the later changes to tests that were added in that range, and compared each adopted script with its tester's original of the
same name. A script that was adopted under another name was not compared. Tests that were only added are not listed.

The rules and the four verdicts are those of [the first check](changed-tests-0.4.0.md).

Nearly all of this was only read. Nothing was built, and neither the fleet's simulation nor the soak was run. Four scripts were run on
existing builds, and their findings say so.

## Changes that were against the rules

Each was reported to its owner. Three had been put right at 30ee4e9. Those corrections were read, and not run.

| Test | Change | Finding |
|---|---|---|
| `referee.cpp`, late errors | It has two new excuses: the partner is paused, or a VM died in transit while any host had a queue or a cut agent. | **Loosened.** Both apply to the old schedules and seeds. They are the price of fewer needless resets, and [the docs](../docs/fleet.md) list them, but no script is open for either. The second is wider than the docs: it has no limit of 10 s, and holds even where that host's VMs answer. Each case should go, or become an open bug. |
| `referee.cpp`, VMs that were never registered | Their partners are owed no error. | **Loosened,** if an old schedule has such a VM, which the check did not establish. The excuse is meant for `--lives`, and should be confined to it. |
| `Silence.ASocketThatNoChallengeReachesEndsOnceThePeersAgentCanSay` | The death is now reported. Before, the dead VM's agent stayed paused. | **Loosened.** The scenario changed in the commit that stopped taking an agent's miss for proof. The old one, with its firewalled next owner, should be kept as an open bug. |
| `judge_end.cpp`, `havoc.cpp`, migrations | A late announcement and a broken migration excuse a late error for their whole length. | **Loosened.** The first 200 ms of every such migration used to count, so the error may now be up to 0.2 s later. Those 200 ms should count again. |
| `judge_end.cpp`, stalls | The limit on a hang stops where the wait for a crash's error begins. | **Loosened.** Alone, the rule of 2 s is stricter. But it excuses a paused or cut agent and a stalled VM for any length, and the limit on a hang did not. Such a wait is now only reported. |
| `worker_dies_between_downgrade_and_reload.py` | Its two waits were 30 s in place of 10 s, and it ignored a failed `status`. | **Loosened, and put right.** The limits are 10 s again, and it reads the agent's log in place of its status. The command that is left waiting is the open bug `command_waits_in_vain_during_downgrade.py`. |
| `sandbox_kills_thread_in_short_path.py` | It tried for 20 s, and the original for 60 s. | **Loosened, and put right.** It hunts a race, so the time is its workload. The 60 s are back. |
| `closed_sockets_collide_in_hand_back.py` | It races 48 sockets, and the original 100. | **Loosened.** It does now demand ring bytes of each. The check ran the original once on 5689c77, where it passes, so the old number can come back. |
| `docker_container_with_sidecar_dies_unreported.py` | It drives the runtime as Docker does, and for a while did not start the container again. | **Loosened, and put right.** Like the original, it again demands that the restarted container is registered. The partner's error is still demanded, within 15 s in place of 20 s. |

## Cases that the system fails, and that are kept as open bugs

| Test | Change | Finding |
|---|---|---|
| `twin_elsewhere_resets_paused_neighbour.py` | The host's bridge has an address, which the original lacked. | **Loosened, and now kept as an open bug.** The fix needs that address. The original's workload and verdict are in `twin_elsewhere_resets_peer_outside_hosts_subnets.py`. |
| `lost_reset_behind_firewall_hangs_reader.py`, and `lose_resets` in `schedule.cpp` | The script is marked as open, and its firewall forgets a closed connection at once. A schedule owes no reset from behind a firewall. | **Loosened, and now kept as an open bug.** The cure was withdrawn, since it reset sound connections. Harm to the script's other connections still fails the test. |
| `published_container_crash_gives_no_error.py`, `upgrade_spoils_checkpoints.py`, `dup2_onto_acceptors_copy_fails.py` | They were adopted, and are marked as open. | **As strict** as their originals, but they are expected to fail. |
| `passed_connections_use_up_ports.py`, `earlier_releases_program_is_reset_while_departed.py` | They are marked as open. The first has 8 ports in place of 20, and the second has another control. | **As strict.** Each keeps its trigger, and must show its bug. |

The tester's `bystanders_cut_delays_host_crash.py` was not adopted. The docs list its case as a second fault, and it should be an open bug too.

## The fleet

| Test | Change | Finding |
|---|---|---|
| `referee.cpp`, `referee.hpp` | The excuses for lost watchers, two forwardings and lost challenges are gone, and one excuse for a reset is narrower. | **As strict.** The new excuses for a wrongly reported death arise only with `--lives`. |
| `schedule.cpp`, `schedules.cpp` | `--lives` adds six kinds of event. | **As strict.** Without it a schedule draws its faults as before, and no seed was removed. |
| `simulated_vms.cpp`, `simulation.cpp`, `simulation.hpp` | They carry queries, pleas and the times of pings, and give up VMs that stale files name. | **As strict.** No limit or check changed. The check did not compare these steps with the real agent's. |
| `queue_delays_host_crash_twice.py` | The making of its queue has moved to `hosts.py`. | **As strict.** The rate, the depth, the addresses and the wait are the same. It is still open. |
| `restarts_and_a_move_add_up.py` | It is no longer open, and runs with no other test beside it. | **As strict.** Its kills, their times and its limit are the same. Its recorded margin is only 0.18 s, and CI no longer tries it under load. |
| `lost_reset_hangs_reader_that_only_listens.py` | It lacks the original's wait of 2 s before it connects. | **As strict.** It still exits with 1 on 12eef15, before the fix, and with 0 on 8e65380. The original passes on 5689c77. |
| `hosts.py` | It resumes the worker before the supervisor. | **As strict.** Both are stopped as before. |

## The soak

| Test | Change | Finding |
|---|---|---|
| `judge_end.cpp`, `judge.hpp`, `checker_test.cpp` | An agent's restart and an ordinary migration no longer excuse a late error. A queue must be silent for 1 s, in place of 0.7 s, to excuse a reset. A partition that a connection outlived excuses none. Failed connects are judged, and a keepalive's time is allowed in fewer cases. | **As strict,** apart from the two rows in the first table. The checker's tests follow the stricter rules. |
| `judge_rings.cpp` | It leaves out every connection with a program of the new style `hands`. | **Follows TCP.** Such a program forks and passes its sockets. Bytes and errors are still judged, and the bars are the same. But about three connections in ten are left out, whether or not they changed hands. |
| `workload.cpp`, the stream programs, `test_chaos.py` | One program in six hands its sockets over, and half have no keepalive. The Go program has lost its periodic wake-up. | **As strict.** The rates of faults and the test's bars are the same, and it also demands hand-overs. A given seed now has another mix of styles. |
| `confinement.cpp`, `evidence.cpp`, `record.hpp`, `judge.cpp`, `check_main.cpp` | They follow the new style, and report more. | **As strict.** No check was removed. |

## The other tests

| Test | Change | Finding |
|---|---|---|
| `checkpoint_resets_connections.py` | The client drops resets while the restore runs. | **As strict** for its bug, which struck at the checkpoint, a second before the rule is added. It also demands that the container is registered again. A reset that Nearwire drew during the restore would now be hidden. The check did not confirm that plain runc fails without the rule. |
| `stopped_accept_takes_next_listeners_connection.py` | Its control leaves the listener open. Before, it made the listener after the fork. | **As strict.** The triggered run is the same. The check ran the old control on 5689c77, where it passes. |
| `cni_reconnect_resets_connections.py` | It flushes the client's neighbours, where the original fixed the server's MAC address. | **As strict.** The commands, the wait and the verdict are otherwise the same. |
| `dropped_packet_ends_rings_for_good.py` | It waits up to 9,000 requests for 300 in a row on rings. The original let 1,000 pass, and demanded half of the next 1,000. | **As strict** for a fault that lasts for good. It would not notice a slower return. |
| `hand_back_loses_its_port.py`, `hand_backs_behind_firewall_time_out.py` | They were rewritten when they were adopted. | **As strict.** The counts and verdicts are the same, and every connection must be on rings. |
| `sandbox_restarts_timeouts.py`, `copied_code_jumps_into_nothing.sh`, `uprobe_before_a_call_skips_ring_bytes.sh` | They have more cases or checks. | **As strict.** No check was removed. |
| `borrowed_call_skips_ring_bytes.sh` | It borrows the `syscall` of `getppid`, and not that of `read`. | **As strict** as an open bug, which it must still show. It no longer tries the jump into `read`. |
| `sandboxed_spawn_prints_preload_error.sh` | It enters its new root after `chroot`. | **As strict.** The steps and the comparison are otherwise the same. |
| `test_cni.py`, the tests of DEL and GC | The runs that keep the link are no longer expected to fail. | **As strict.** This closes a finding of the first check. |
| `StoppedRead.LeavesNoDescriptorToAChildForkedAfterTheClose` | One commit deleted it, and a later one put it back. | **As strict.** Its text is the same. |
| `descriptors.cpp`, `entry_points.cpp`, `flow_control.cpp`, `transfer.cpp`, the harness, `test_services.py`, `downgrade_leaves_rings_unsealed.py`, `cni_network_reload_resets_connections.py`, `pair.py`, `tail.sh`, `lab.sh` | Code has moved into shared functions, with the old values as defaults. | **As strict.** No check was removed. |
| `box.py` | Its container may call `bpf`. | **As strict.** Pairing needs that call. |
| `accept_sleeps_in_turn.py`, `dup2_under_a_send_gives_ebusy.py`, `sendfile_drops_a_later_file_lock.py`, and the other adopted scripts | They are tidied, or differ only in comments and imports. | **As strict.** No workload or verdict changed. |

No changed test is left without an assertion.

## Later changes

Another model, which wrote none of them, read the changes after 30ee4e9.

| Test | Change | Finding |
|---|---|---|
| `referee.cpp` | The excuse for a death in transit lasts 10 s at most, and that for unregistered VMs holds only with `--lives`. | **As strict** as the version above, with fewer excuses. The two new excuses remain, and their cases are the open bugs `paused_partner_hears_late_of_death_in_transit.py` and `third_hosts_queue_delays_death_in_transit.py`. |
| `judge_end.cpp`, `havoc.cpp` | The first 200 ms of a migration count again, and the wait for a crash's error has the limit on a hang again. | **As strict** for the first. With the second, a stall that began before the crash may last 11 s in all, as it could in 0.3.0. The version above held that part to 5 s. |
| `closed_sockets_collide_in_hand_back.py` | It races 100 sockets again. | **As strict.** |
| `accept_sleeps_in_turn.py` | Its watchdog reads the time once. It had seen a hang on plain TCP where there was none. | **As strict.** The limit is the same. |
| `refused_descriptors_fill_the_agent.py`, `mailbox_hole_stalls_agent.py` | Their greeting gives version 5. | **As strict.** |
| `emulator.py`, `debian/guest.py` | One thread emulates both cores, [after a lockup](a-stricter-soak.md#the-emulated-kernel-locked-up). | The checks, limits and workloads are the same, but a race shows less readily in those scripts. The other tests under emulation keep a thread for each core. |

The old scenario of the `Silence` test is the open bug `unreported_death_behind_firewalled_owner_hangs_reader.py`, and `bystanders_cut_delays_host_crash.py` is adopted as open.

`dead_workers_taps_delay_its_successor.py` failed after later changes to the fleet, and the system was not fixed. A model that did not write the change read it. With two hosts the script is
as strict for the taps, but the pair is **loosened, and kept as an open bug**: the old workload is now `absent_host_delays_new_workers_verdict.py`. On that model's advice, an error after 3 s still fails it.

`StoppedRead.OutlastsClose` hung once. Its tracer had probably stopped the thread in the guest's own talk with the agent, under the process's lock. It now stops only at a step of
the program's call. A model that did not write that found it **as strict** for what the cases check, by reading. It drops a check by accident of a real difference, which is now a known fault.
Whether the case of a futex still fails without its fix was not run again.
