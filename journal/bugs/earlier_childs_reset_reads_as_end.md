# An earlier child's reset read as an end of file

**Found by.** Reading the merge of the claims with [the mark of heirs](heirs_reset_ends_outside_splice_cleanly.md). It is in no release.

**Cause.** A fork marks the ends that have slots, and a socket that takes one later must mark its own. The claims take a slot by other code, which left that out.

**Fix.** Every way into a slot sets the mark.

**Test.** `tests/bugs/fork_and_exec/earlier_childs_reset_reads_as_end.py`
