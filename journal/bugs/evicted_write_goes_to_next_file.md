# The rest of a cut write went to the next file

**Found by.** A model, as an independent tester of the front end's fixes, which had brought this.

**How it showed.** A filter went in during a long write, and the socket was then closed. 121 MB went into the file that got its number.

**Cause.** The rest waited in `poll`, and was then made by the descriptor's number.

**Fix.** A write is [cut only by a filter for all threads](../standing-aside.md). Its rest then begins at once, with `MSG_NOSIGNAL`.

**Test.** `tests/bugs/descriptors/evicted_write_goes_to_next_file.py`
