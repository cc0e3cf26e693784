# After a restart, a family's killed reader took its ring along

**Found by.** Reading where [the agent's refill](killed_readers_ring_misses_its_child.md) meets [desks](../desks.md), which were written apart.

**How it showed.** Several workers shared a channel with a server, which was killed after its last words to one of them. The agent's worker was replaced.
That reader then forked and was killed too. Its child got `ECONNRESET` in place of the words.

**Cause.** A new worker kept each sealed channel once, for the first process in which it found it. Before desks, that was the only living one. Now it could be a sibling of the reader.

**Fix.** A channel with more than two desks is also kept for each worker that has unread bytes in it. Its remaining pages then count against the budget once for each of them, until they have read those bytes.

**Test.** `tests/bugs/fork_and_exec/sibling_hides_dead_readers_ring.py`
