# A reader that was killed in a refill left a clean end of file

**Found by.** A model, as an independent tester of [the refill](killed_writers_bytes_miss_next_holder.md), before any release.

**How it showed.** A process was killed just after it had accepted its own socket's call. Its forked child read an end of file, and none of the ring's bytes.

**Cause.** The accepted socket was set to reset on close a few calls later, so it sent a FIN.

**Fix.** The listener has that option, and its connection inherits it.

**Test.** `tests/bugs/fork_and_exec/reader_killed_in_refill_leaves_clean_end.py` kills the reader at every second system call.
