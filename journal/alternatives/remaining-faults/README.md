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
| `idle_mesh.py` | What the look for stalled readers costs the agent | [Keepalive](../../bugs/keepalive_ends_request_to_paused_peer.md) |

As root, from the repository's top:

```sh
export PYTHONPATH=$PWD/tests/support NEARWIRE=$PWD/build/bin/nearwire NEARWIRE_LAB=trial
cd journal/alternatives/remaining-faults
./by_descriptor.sh
./maps.py; ./maps.py plain
./unannounced.py early 1400
./cut_behind_queue.py
./idle_mesh.py 18
```
