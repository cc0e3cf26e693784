# The child of a half-closed writer read a clean close as a reset

**Found by.** A model, as it took [the channel away from children](child_in_doubt_maps_parents_channel.md). Release 0.3.0 does not have it.

**How it showed.** The agent is away, and the reader is busy. The writer shuts down, and then forks. The peer reads everything and closes without
sending a byte. The child read `ECONNRESET`, unless the writer had called on the socket meanwhile.

**Cause.** No byte can follow a FIN, so the peer's kernel sends the same segment whether its program read the ring or died on it.

**Fix.** Such a fork leaves the child a pipe, into which `vmsplice` has put the slot's two tenancies. The pipe refers to the page and holds no copy, so the
child reads the reader's present state when the FIN comes. It cannot reach any other byte of the channel. No other fork makes a pipe.
[The design](../the-last-byte.md) has the other options.

The error stays where a filter refuses `vmsplice`, and [after an `exec` or passing](half_closed_writers_heir_reads_reset.md). No byte is lost.

**Test.** `tests/bugs/fork_and_exec/half_closed_writers_child_reads_reset.py`. `test_a_half_closed_writers_child_gets_the_true_end` in
`tests/differential/test_absent_agent.py` checks that a death on unread bytes is still a reset.
