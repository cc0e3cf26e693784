# A child's reset read as its killed parent's end of file

**Found by.** A model, as an independent tester of [the recall](../recall.md). It is in no release.

**How it showed.** A parent was killed in a run, and its child, which could not go on behind that run, reset the connection. The peer had proof of the death, and turned the child's reset into an end of file.

**Cause.** The child has no channel to say anything in, and one reset looks like another.

**Fix.** At first the child sent one urgent byte, which the peer's kernel counted. That had [a fault of its own](heirs_reset_ends_outside_splice_cleanly.md), so a fork now marks the writer's end.
A holder that has the slot says in the channel that its reset is a true one.

**Test.** `tests/bugs/fork_and_exec/childs_reset_reads_as_killed_parents_end.py`
