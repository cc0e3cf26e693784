# A death after a pause hides unread bytes

This bug is open.

**Found by.** An outside soak, twice in 3,538 ends.

**How it shows.** A VM is paused for some seconds with unread bytes in a ring, and their reader is killed as it resumes. The writer reads all that the reader sent, and then an end of file.
On TCP the bytes had reached the reader's kernel before the pause, so the writer gets a reset.

**Cause.** The agent recalls the bytes during the pause, and TCP backs off. The reader's kernel sends its FIN before the next try arrives. That is what TCP does with bytes that are written during the pause.

**Why it stays.** A reader that closes knows that recalled bytes are coming, and resets the connection. A killed one cannot. Two cures were built, and each gave a false reset in place of this false end of file.

- **The reader's socket resets while it is owed bytes.** The agent sets that at the seal, and the guest takes it off at the read that finds them all there. A holder outside Nearwire never takes it off.
  Its clean close is then a reset, which would also drop whatever it had yet to send. The agent could take it off when the bytes arrive, but would race with that close, and may be away.
- **The writer keeps its slot until the recall is acknowledged,** and reports a reset for a FIN that comes first and that the reader's guest has not announced. An outsider's `shutdown` sends just such a FIN.
  A reader that has left the slot before it is killed is still missed. The results were the same with and without proof of the reader's death. A first version gave the slot up once the channel was sealed,
  and cured nothing, since it is sealed during the pause.

This is what the writer read, in one run of each. Wrong results are bold. The outsider takes the socket by `pidfd_getfd`, and the reader is then killed.

| As the pause ends | TCP | Today | The reader resets | The writer remembers |
|---|---|---|---|---|
| The reader is killed | Reset | **End** | Reset | Reset |
| It polls, and is killed | Reset | **End** | Reset | **End** |
| It shuts down, and lives or is killed | End | End | End | End |
| It reads the byte, and is killed | End | End | End | End |
| An outsider shuts down | End | End | End | **Reset** |
| An outsider reads the byte, and closes | End | End | **Reset** | End |

Today's result loses none of the reader's bytes, so it stays. The [trials](../alternatives/remaining-faults/README.md) have both patches and the script.

**Test.** `tests/bugs/sockets/death_after_pause_hides_unread_bytes.py`
