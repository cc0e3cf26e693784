# The tests that changed with the last group of fixes

A model that had not written the change gave each verdict, by reading unless the row says otherwise.

| Test | Change | Verdict |
|---|---|---|
| `StoppedWrite.Outlasts...` | [The reader holds back until the writer has stopped](bugs/stopped_write_needs_no_second_step.md) | As strict. Both cases fail with the product's protection taken out |
| Three cases of full sockets | [They also use up the early room](bugs/full_socket_cases_raced_early_room.md) | Slightly weaker. They no longer check that a socket with a little room is unwritable |
| `large_mapping_keeps_program_on_tcp` | It waits up to 6 s more for rings | Slightly weaker |
| `unseen_read_skips_bytes_without_backstop` | The same wait | As strict |
| `vms.migration`, and libvirt's `test_moves.py` | [A restored end sends 1 MiB a round while it waits for rings](bugs/older_saved_vm_skips_ring_bytes.md) | Weaker. The old demand was the bug, but nothing now checks the size of the detour, and one step of libvirt's allows a needless one |
| `ss_misses_low_descriptor_limit` | It runs `ss`, and demands the right reason | Stricter but narrower. Its old body is the open `status_misses_low_descriptor_limit` |
| The control of `lost_reset_behind_firewall_hangs_reader` | The moved client connects once first | As strict for the bug |
| Four fixed races | [They run 10 or 30 times](runs-for-four-fixed-races.md) | Stricter |
| `resumed_partner_resets_vm_in_transit` | It was split in two earlier | As strict |

Two scripts came and went with cures that were undone. They were a firewalled client's lost reset, and a zero-copy socket with a page unread in a move. Each is a variant of a script that stays open.
