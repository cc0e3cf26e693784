# Withdrawn room dropped packets, and could hang a connection

**Found by.** `early_room_blocks_polled_write`, which hung in 8 of 520 runs under load. It is in no release.

**How it showed.** The client had read everything and slept in `select`. Its server slept in a write, with 2 MB unsent against a window of zero. `ss -tmi` showed 497 lost packets in the other direction.

**Cause.** A slow reader [advances room, and withdraws it once the writer has used it](../showing-progress.md). It took the room for used when under a sixteenth of the buffer was free.
The kernel opens no window then, but one that it has announced stays open, and a sixteenth of a large buffer is 2 MB. So the writer's packets found no room.

Linux answers that with a window of zero. It has already taken the dropped packets' numbers as the newest word on their sender's window (`snd_wl1`), and that sender's later
acknowledgements have lower numbers. So it disregards them until it takes the packets, which needs a read. This server was waiting to write. That part is from the sockets' state and `tcp_may_update_window`, and not from a trace.

**Wrong guess.** That `refused_at` was stale, and gave early room after a whole write. No write of the client's had blocked.

**Fix.** The room stays while `TCP_INFO` shows a window of more than one packet. The agent looks too, when it shrinks a buffer for a reader with no privilege.
Waiting for a window of zero was not tried: a used window often keeps part of a packet until the writer's probe, and the buffer would grow meanwhile. One dropped packet has the number that the kernel expects.
Linux 6.1 does not show the window. It takes none back either, so there a drop should cost only a retransmission.

| | Before | After | Plain TCP |
|---|---|---|---|
| Runs of the old script, of 100, in which the kernel ran out of room (`PruneCalled`) | 48, up to 17 times each | 2, once each | 0 |
| Runs in which the new script shows | 20 of 20 | 0 of 40 | |

**Test.** `tests/bugs/sockets/withdrawn_room_drops_packets.py`.
