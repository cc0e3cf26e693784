# A filter killed threads in long calls

**Found by.** A model, as an independent tester of the fix for threads that sleep as a filter goes in.

**How it showed.** A blocked `write`, `sendfile`, `recvmmsg`, `splice` or read with `MSG_WAITALL` died of `SIGSYS` under a filter for all threads.

**Cause.** Those calls were left in the guest, since they may have done a part of their work.

**Fix.** They are got out too, and [their rest is one call](../standing-aside.md).

**Test.** `tests/bugs/sandboxes/sandbox_kills_threads_that_are_not_evicted.py`
