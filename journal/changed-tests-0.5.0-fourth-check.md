# A fourth check of the tests that changed for 0.5.0

Four models that wrote none of the changes read the existing tests that changed between `b0b93e15` and `1655b967`. This follows [the third check](changed-tests-0.5.0-third-check.md). No fault was planted in the product.

## Weaker

| Test | Change |
|---|---|
| `test_pypy_has_rings`, `test_kestrel`, `test_only_the_runtimes_own_memory_is_trusted` | The first is deleted, and the others became one test that Kestrel runs on TCP. Both runtimes could lose bytes, and stay on TCP again as in 0.4.0 |
| `bare_criu_backup_repeats_ring_bytes`, and the containers' `two_hosts.py` and `talker.py` | They send larger messages while they wait for rings, since a dumped writer now first sends a whole window on TCP. They no longer check that a slow writer returns to rings |
| `scenarios/rewriter.py` | It no longer delays a frame that has both of its marks. Only a new script makes one |
| `killed_supervisor_loses_totals`, `arrived_vms_old_packets_count_as_partition`, `new_worker_overlooks_targets_queue`, `late_acknowledgement_keeps_event_loop_on_tcp` | They are marked as fixed, with the same code. They cannot force their races and have no `Runs`, so they may miss their bug's return |

## As strict, or stricter

| Test | Change |
|---|---|
| `unseen_dup_outlives_ring_bytes`, the backstop's `deaf_dup_close` | A reset no longer passes |
| `Sweeps.OrByAnsweringAPing` | The planner's own waits are bounded by 400 ms |
| `departure_swallows_threads_interruption`, `nonblocking_read_sleeps_in_hand_back`, `deleted_store_and_killed_worker_forget_vms` | Each of 25 or 30 runs must be right |
| `chaos.second_errors` | Only its trigger is repeated |
| `mailbox_hole_stalls_agent`, `refused_descriptors_fill_the_agent` | They name the present layout |
| `mapped_refill.py`, `moved_pod.py`, `test_crashes.py` | New parameters default to the old behaviour |

The other scripts changed only in their headers.

## Not checked

After this check, one of the three cases of the new `resumed_partner_resets_vm_in_transit` became [an open script](bugs/held_up_agent_resets_resumed_partner.md), with the same steps, because its fix was undone.
