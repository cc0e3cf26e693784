# A splice near the limit on memory reset the connection

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A program that was 200 KiB below its `ulimit -v` spliced from a ring with 500,000 unread bytes. Both ends
got `ECONNRESET`, and the bytes were lost.

**Cause.** A splice first copies the ring's unread bytes, and the guest treated a failed copy as it does a peer's nonsense.

**Fix.** The splice gives `ENOMEM`, as `fork` and `exec` do, and the bytes stay in the ring for a read or a later splice.

Splicing straight from the ring was not built. A pipe cannot give back the bytes that [a new
holder](splice_and_new_holder_resets.md) copies meanwhile.

**Test.** `tests/bugs/memory/splice_at_memory_limit_resets.py`.
