# A child could read another connection's bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A root server forked a child for one connection, which became `nobody`. The bytes of an earlier, closed connection were
in the child's memory.

**Cause.** A child inherited the whole channel, whose freed chunks are not cleared. It could also read its parent's other open connections
there.

**Fix.** A fork ends the process's rings and saves their unread bytes first, and no child maps a channel. See [the
design](../changing-hands.md). Clearing freed chunks would have left the open connections readable.

**Test.** `tests/bugs/isolation/child_reads_closed_connection_in_pool.py`. It used to demand a channel in the child as its set-up, and now
demands one in the parent.
