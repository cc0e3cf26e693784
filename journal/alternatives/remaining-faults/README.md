# Trials for the faults that remain

No cure here is in the product. Each entry has the results.

| File | What it tries | Entry |
|---|---|---|
| `tcp_splice_read.patch` | A hook that only splices from TCP pay for. It applies to commit `199d09e3` | [The backstop](../../backstop.md#hooks-for-splice-and-execve) |
| `by_descriptor.sh` | Passing the library to the next program as an open file | [The uninstall](../../bugs/uninstall_outlasts_held_start.md) |
| `maps.py` | Watching for a late map, and keeping one out | [A late map](../../bugs/late_map_sends_bytes_round_ring.md) |
| | A map that feeds a reset socket | [Added bytes](../../added-and-dropped-bytes.md) |
| `own_map.patch` | Holding a socket in a map of the agent's own while its send queue is refilled | [A map in a hand-back](../../bugs/late_map_misdirects_refilled_send_queue.md) |
| `moved_stubs.patch`, `hook.c` | Moving the stubs when their code becomes writable, and a program that this kills | [An early copy](../../bugs/early_copy_of_libcs_code_lands_in_another_stub.md) |
| `shared_bytes.patch` | A long jump that ends in the unchanged `syscall` | [A copy with no padding](../../bugs/copy_without_its_padding_goes_astray.md) |
| `invalid_traps.patch`, `long_room.patch` | More kinds of trap, and a jump that lies in one instruction | [A distant sum](../../bugs/distant_sum_in_large_program_goes_astray.md) |
| `real_start.patch` | Executing a Go or static program's own file, while a child traces that and puts the loader in. It applies to commit `1a7c4ff6` | [The loader in sight](../../bugs/N123_others_see_the_loader.md) |
| `valgrinds_tool.patch` | Giving the library to Valgrind's tool. It applies to commit `1a7c4ff6` | [Valgrind](../../bugs/valgrinds_children_stay_on_tcp.md) |
| `rouse_again.patch` | Rousing a restored process at its next departure | [Two moves](../../bugs/reset_between_two_moves_is_restored_as_eof.md) |
| `unannounced.py` | A longer wait for a missing VM, and an earlier announcement | [The unannounced VM](../../bugs/unannounced_vm_is_reset_in_a_pause.md) |
| `queue_counted_once.patch`, `cut_behind_queue.py` | A verdict that counts a queue's depth once, and the short cut that it takes for a crash. It applies to commit `1e9fc9a4` | [The queue](../../bugs/queue_delays_host_crash_twice.md) |
| `syn_from_missing_end.patch` | A SYN that opens the peer's firewall to keepalives. It applies to commit `1e9fc9a4` | [The lost reset](../../bugs/lost_reset_behind_firewall_hangs_reader.md) |
| `higher_address_limit.patch`, `no_library_under_a_limit.patch` | Two ways round `ulimit -v`. These and the next six patches apply to commit `3140688f` | [Address space](../../bugs/N14_less_address_space_for_the_program.md) |
| `true_signals_for_signalfd.patch` | Giving the kernel the true signals after each handler, and a script of the race that remains | [A signalfd](../../bugs/N55_signalfd_sees_stand_in.md) |
| `more_rests_under_a_filter.patch` | Finishing a `recvmmsg` and a read with a low mark | [A filter for all threads](../../bugs/filter_for_all_threads_cuts_calls_short.md) |
| `fork_without_marks.patch` | A fork that sets no lock on a socket | [An outsider's lock](../../bugs/outside_lockf_waits_for_marks.md) |
| `poll_before_each_write.patch` | Asking the kernel before each write to a ring | [A write after a FIN](../../bugs/write_after_killed_peers_fin_reads_reset.md) |
| `copy_at_any_number.patch` | Keeping a closed socket at a number that the program could use | [A close at the limit](../../bugs/close_at_the_limit_ends_a_blocked_read.md) |
| `only_compared_bytes.patch` | Opening a ring only after bytes that both ends have seen | [A rewriter](../../bugs/rewriter_adds_the_bytes_that_it_holds.md) |
| `idle_mesh.py` | What the look for stalled readers costs the agent | [Keepalive](../../bugs/keepalive_ends_request_to_paused_peer.md) |
| `every_arrival_counts.patch` | Counting each arrival's packets as a sign of a queue | [The last burst](../../bugs/departed_vms_last_burst_counts_as_partition.md) |
| `machine_in_boot.patch`, `replaced_host.py` | Telling a machine from the last at its address | [A taken address](../../bugs/taken_host_address_resets_paused_vm.md) |
| `no_silent_twin.patch` | No stand-in on a silent host | [The twin](../../bugs/twins_silent_host_resets_paused_outsider.md) |
| `reader_resets_while_owed.patch`, `writer_remembers_recall.patch`, `ends_after_a_pause.py` | Two ways to a reset when a reader dies ahead of its recalled bytes. They apply to commit `c3e67872` | [A death after a pause](../../bugs/death_after_pause_hides_unread_bytes.md) |
| `other_hooks.c`, `other_hooks.bpf.c` | Asking for a ticket through other hooks than `getsockopt` | [A negative length](../../bugs/tickets_refuse_negative_option_length.md) |

As root, from the repository's top:

```sh
export PYTHONPATH=$PWD/tests/support NEARWIRE=$PWD/build/bin/nearwire NEARWIRE_LAB=trial
cd journal/alternatives/remaining-faults
./by_descriptor.sh
./maps.py; ./maps.py plain
./unannounced.py early 1400
./cut_behind_queue.py
./idle_mesh.py 18
./ends_after_a_pause.py; ./ends_after_a_pause.py plain
clang -O2 -g -target bpf -I/usr/include/x86_64-linux-gnu -c other_hooks.bpf.c -o /tmp/hooks.o
cc -O2 other_hooks.c -lbpf -o /tmp/hooks
/tmp/hooks /tmp/hooks.o "$(findmnt -nft cgroup2 -o TARGET)/hooks" bind
```
