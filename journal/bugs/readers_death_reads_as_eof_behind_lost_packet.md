# A reader's death read as a clean end if one packet was lost

**Found by.** A model, as tester of [the fix that caused it](../proof-of-a-death.md). It was in no release.

**How it showed.** A server that only reads, and had once forked, was killed on an unread request. Its client's next packet was lost, and the client's read gave an end of file where TCP gives a reset.

**Cause.** The server's kernel sends a FIN, which could also be an heir's half-close. The client told the two apart by whether its recalled bytes drew a reset, and waited only 1 ms for that.

**Fix.** While the peer's process is proved dead and its kernel has neither taken nor refused those bytes, the socket keeps its slot. A read that meets the FIN waits up to a second for the answer, and fails if none comes.
The same now holds for a FIN that arrives only after the recall.

**Options that failed.** To take every such FIN for a death reset healthy connections whose child had half-closed. That can now happen only if the parent is dead and the child's VM is silent for a second.

**Test.** `tests/bugs/sockets/readers_death_reads_as_eof_behind_lost_packet.py`, and `error_queue_hides_lost_bytes.py` for the late FIN.
