# A child that was born in doubt could reach its parent's other connections

**Found by.** A model, which read it in the code. It was the rest of [a child's view of the pool](child_reads_closed_connection_in_pool.md).

**How it showed.** After a fork that met a frozen agent, the child had the channel's control pages mapped. `mremap` grows such a mapping.

**Cause.** The child looked there for proof that its parent's bytes had been read.

**Fix.** The mapping is gone. The proof [comes over TCP](../the-last-byte.md).

**Test.** `tests/bugs/fork_and_exec/child_in_doubt_maps_parents_channel.py`.
