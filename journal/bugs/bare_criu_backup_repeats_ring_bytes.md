# A backup by CRIU alone skipped and repeated ring bytes

**Found by.** A model, as what [an earlier fix](earlier_checkpoint_skips_ring_bytes.md) had left.

**How it showed.** A VM ran on after `criu dump --leave-running`, and that dump was later restored. It then read line 70 in place of line 46, and its partner read line 46 in place of line 70.
A model tester showed the same for a podman checkpoint that is restored a second time. Its script passes with this fix, for either end.

**Cause.** Ring bytes move no sequence number, so the image still fitted the partner's socket. To change the images, as `nearwire-runc` does for a backup, reaches no copy of them.

**Fix.** A socket that has been dumped or restored moves on over TCP before it uses a ring (`src/guest/socket/backups.hpp`). An image is then out of date just as on plain TCP, and its connection delivers nothing more.
The socket itself shows that CRIU has been at it: `TCP_QUEUE_SEQ` answers, because CRIU leaves a queue selected. So this needs no word from the operator or the agent.

| Direction | It uses TCP for | Why that is enough |
|---|---|---|
| To that socket | One more byte | The peer has dropped that byte, so the image never gets past it |
| From it | The peer's window, and at least 64 KiB | The image ignores acknowledgements of what it has not sent. It stops at the end of its window |

**Cost.** Those bytes use TCP each time that such a socket takes a slot.

The first form of this fix asked for 16 segments or 8 s, and [an image could catch up](backup_outruns_its_original.md).

**Test.** `tests/bugs/migration/bare_criu_backup_repeats_ring_bytes.py`
