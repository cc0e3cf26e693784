# A late socket map resets a quiet connection

This bug is open. It is the price of [ending a connection for bytes that nobody announced](../unannounced-bytes.md), and release 0.5.0 does not have it.

**Found by.** A model, which reviewed the four tests that were changed to expect this reset.

**How it shows.** A connection on rings has been idle for a second, and its rings are empty. A map takes one end and sends "a" by it. A second later that end writes "b". TCP gives "ab", and Nearwire gives a reset.

**Why it stays.** We looked for a way to deliver these bytes and keep the reset for overtaken ones.

| Who might spare the connection | Why it cannot |
|---|---|
| The reader, if its ring is empty | It is also empty once the reader has taken the bytes that overtook |
| The reader, if its ring has long been idle | [A rewriter](rewriters_held_bytes_follow_ring_unnoticed.md) may hold its bytes for any time, and only the writer can ask whether its socket is in a map |
| The writer, if it has not written since it last found no map | A quiet writer looks just before it writes, so its last write always follows its last look |
| The writer, if its kernel last sent after its last ring write | The map may have sent earlier too. One segment in all would rule that out, but that spares only one small message, and only if the reader makes no call first |

**Attempt.** [The recall](../recall.md) lets the agent ask the writer's socket, so [we built](../alternatives/quiet-map.patch) the last row for both ends, in 39 lines. Whoever ends a run announces what a map has sent,
which tells that from a rewriter's bytes. Each end spares the connection if just one segment has come, over 20 ms after the last ring write.

| Case | Result |
|---|---|
| The script, with the reader waiting and not | "ab" in three runs of three |
| The rewriter's held bytes | Still a reset, as they must be |
| The map sends two messages 0.1 s apart | The writer's "b" never comes, with the reader waiting and not |

The kernel dates only the last segment, so the rule cannot go further. It would pass the script and help no map that sends twice, and it is not in the product.

**Test.** `tests/bugs/networks/late_map_resets_quiet_connection.py`, an expected failure.
