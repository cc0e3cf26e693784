# The scripts of hand-backs, passing and sandboxes after the recall

These are the changes to `tests/bugs/hand_back`, `passing` and `sandboxes`. Each script keeps its name, which is also that of its entry.
`scenarios/held_recall.py` has strace hold up, fail or kill the agent as it sends a ring's bytes, and a script that uses it fails unless that send is seen.

A shutdown now recalls, so a writer that half-closed at once left nothing in the ring. Such writers shut down later, after the reader's step.

## Deleted

| Script | Why |
|---|---|
| `agent_killed_in_hand_back_without_note`, `disk_stall_in_hand_back_resets` | A recall writes no note. `agent_killed_in_hand_back_on_stalled_disk` and `full_run_and_killed_worker_break_hand_back` kill the agent in a recall, with a stalled state folder and a full `/run` |
| `closed_socket_hides_failed_hand_back` | A connection that is shut down both ways has no ring bytes. `error_queue_hides_failed_hand_back` has the failed recall |
| `lost_probe_after_hand_back_hangs_reader`, `long_outage_after_hand_back_hangs_reader` | Their firewall rule stood for the hand-back's guard, which could drop a reset. There is no guard. With that rule the first hangs on plain TCP too |

## Ported

| Script | Change |
|---|---|
| The two that kill the agent | The kill comes at the recall's send. With the stalled folder it also comes just after, and the next bytes must follow once |
| `option_set_during_`, `parent_sees_childs_`, `parents_write_lands_in_childs_`, `holders_write_lands_in_takers_`, `shutdown_lands_in_other_threads_`, `poll_reports_room_in_hand_back` | The agent is held in a recall. The first also sets the option on the writer's socket |
| `parents_call_lands_in_childs_hand_back` | Likewise. Its peek no longer spans ring and kernel, since no TCP byte can follow unread ring bytes |
| `error_queue_hides_failed_hand_back` | The agent's send fails. The reader must get the bytes in order, or a reset |
| `slow_guards_reset_queued_hand_backs` | It counted netfilter sockets. It now slows the recalls, and checks all 48 answers |
| `failed_hand_back_resets_every_holder` | **Weaker.** With the agent frozen, the sandboxed child's non-blocking peek may also give `EAGAIN`. `sandbox_without_agent_loses_socket` is that open fault |
| `read_waits_for_stopped_holder` | The child is stopped at each system call of its first read, where it was stopped with a lock. The parent's reads must now give bytes, so the edge after a refusal is no longer checked |
| `taker_copies_wiped_bytes` | The taker is stopped at eight places after `pidfd_getfd`, where it was stopped at its reads of the holder's memory |
| `taker_misses_reset_that_a_write_took` | A fork makes the write go in steps, where an unread byte did |
| `write_beside_hand_back_loses_edge_for_room` | The writer is held at its first send, whatever its size |
| `false_eof_on_rebuilt_shared_socket` | It sets `SO_SNDBUF` once the first bytes are read, since that option ends a run |

## Open faults

Seven are fixed: `earlier_holder_loses_own_address`, `heir_at_limit_loses_socket`, `heirs_pipe_takes_lowest_number`, `passed_connections_use_up_ports`,
`stopped_holder_hides_shared_bytes`, `wrapper_reaches_plain_receiver` and `outside_taker_skips_bytes_without_backstop`. The last now tries four things that the writer may do next.

`outside_lockf_waits_for_marks` passed as it was, but the fault remains after a fork, which the script now has.
`sandbox_without_agent_loses_socket` and `hand_back_with_links_down_resets` show a delay where they showed a reset.
`agent_frozen_after_challenge_holds_socket_open` shows a reset where it showed a delay.

## Migration, isolation and real programs

| Test | Change |
|---|---|
| `holder_uses_hand_backs_repair_mode` (open) | Deleted. A recall does not use repair mode |
| `migration_beside_held_lock_reads_reset` | Fixed |
| `migration_during_kill_resets_childs_connection` | **Open again**, as a reset |
| `mailbox_hole_stalls_agent`, `refused_descriptors_fill_the_agent` | Their Hello has the new versions |
| `root_of_another_container_poses_as_agent` | The writer waits for an answer, since no agent can recall its bytes |
| `removed_vms_idle_programs_use_up_files` | A removed VM must have no door, where it had to keep one for hand-backs |
| `test_hand_back.py` | strace shows that a recall has begun, where a note showed a hand-back. The child that is killed at each call of its read gets as many steps as that read now takes |
| `test_idle_child.py`, the resent last byte | The parent is killed in its own recall, and the child is stopped or killed as it waits for one. A killed child must now cost no reset |
| The same, a parent that is killed while the agent is frozen | **Five cases are expected failures**, and only as resets |
| The same, what a child sees | It must map no channel at all |
| `test_the_cause_is_named[forked]` | The child uses the socket, since an idle child no longer keeps its parent on TCP |
