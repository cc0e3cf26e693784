# The rest of a cut write raised SIGPIPE

**Found by.** A model, as an independent tester of the front end's fixes, which had brought this.

**How it showed.** A filter went in during a long write, and `shutdown` then killed the process where TCP returns the count.

**Cause.** The rest was a new call, which had sent nothing.

**Fix.** A write is [cut only by a filter for all threads](../standing-aside.md). Its rest then begins at once, with `MSG_NOSIGNAL`.

**Test.** `tests/bugs/descriptors/evicted_write_dies_of_sigpipe.py`
