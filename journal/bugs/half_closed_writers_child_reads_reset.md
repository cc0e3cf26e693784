# The next holder of a half-closed writer can read a clean close as a reset

This bug is open.

**Found by.** A model, as it took [the channel away from children](child_in_doubt_maps_parents_channel.md). Release 0.3.0 does not have it
after a fork.

**How it shows.** The agent is away, and the reader is busy. The writer shuts down, and then forks, executes or passes the socket. The peer reads
everything and closes without sending a byte. The new holder reads `ECONNRESET`, unless the writer has called on the socket meanwhile.

**Cause.** No byte can follow a FIN, so the peer's kernel sends the same segment whether its program read the ring or died on it.

**Fix.** An answer from the peer counts as proof. [The design](../the-last-byte.md) has the options for the rest. No byte is lost.

**Test.** `tests/bugs/hands/half_closed_writers_child_reads_reset.py`, which is expected to fail.
`test_only_a_new_answer_ends_the_doubt_of_a_half_closed_writers_child` in `tests/differential/test_absent_agent.py` checks the proof.
