# A child's reset read as its killed parent's end of file

**Found by.** A model, as an independent tester of [the recall](../recall.md). It is in no release.

**How it showed.** A parent was killed in a run, and its child, which could not go on behind that run, reset the connection. The peer had proof of the death, and turned the child's reset into an end of file.

**Cause.** The child has no channel to say anything in, and one reset looks like another.

**Fix.** The child sends one urgent byte first. That stays out of the stream, but the peer's kernel counts it, and a reset behind a byte that the run does not explain stays a reset.
A holder that has the slot says in the channel that its reset is a true one.

| Other option | Why not |
|---|---|
| A flag that a fork sets in the slot | Not built. Every killed process that had once forked would give a needless reset |
| A lock on the parent's bell | Not built. Every child would have to keep that descriptor |

**What is left.** By reading, a reader with `SO_OOBINLINE` can get that byte before the reset, and the byte cannot leave behind a full window.

**Test.** `tests/bugs/fork_and_exec/childs_reset_reads_as_killed_parents_end.py`
