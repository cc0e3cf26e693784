# A filter killed threads in half-done transfers

**Found by.** A model, while fixing [the same fault](sandbox_kills_threads_that_are_not_evicted.md).

**How it showed.** `write`, `writev`, `sendmsg` and reads with `MSG_WAITALL` died of `SIGSYS` with part of their bytes moved.

**Cause.** The same.

**Fix.** The same. This script also checks each byte on both sides of the cut.

**Test.** `tests/bugs/sandboxes/sandbox_cuts_transfers_in_two.py`
