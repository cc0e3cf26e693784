# A rewriter's held bytes followed the ring unnoticed

**Found by.** A model, which printed each read of [the open bug](rewriter_adds_the_bytes_that_it_holds.md).

**How it showed.** The reader got `body` and then `neck`, with no error.

**Cause.** The reader asked for [bytes that nobody had announced](../unannounced-bytes.md) only as a run began.

**Fix.** It also asks before it reads the kernel, and resets the connection.

**Test.** `tests/bugs/networks/rewriters_held_bytes_follow_ring_unnoticed.py`
