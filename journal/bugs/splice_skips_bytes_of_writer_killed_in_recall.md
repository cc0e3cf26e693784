# A splice skipped the bytes of a writer that was killed in its recall

**Found by.** A model, as an independent tester of [the recall](../recall.md). It is in no release.

**How it showed.** The writer had frozen its ring and sent nothing yet. The reader's `splice` gave a clean end of file.

**Cause.** A `splice` reads only the kernel. It kept the reset if the ring had bytes, but took a frozen ring for an empty one.

**Fix.** It compares a frozen ring's bytes with those that have come over TCP.

**Test.** `tests/bugs/fork_and_exec/splice_skips_bytes_of_writer_killed_in_recall.py`
