# A blocked write hung when its number was reused

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** Another thread closed the descriptor under a blocked write, and a pipe got the number. The write
never returned.

**Cause.** The guest slept in `ppoll`, and the kernel looks the number up again when that wakes.

**Fix.** In a process with several threads, such a poll looks again each second. See ../closing-under-a-call.md.

**Test.** `tests/bugs/descriptors/write_hangs_after_close_and_reuse.py`.
`Writing.AWriteThatWaitsOnUnreadBytesOutlastsTheReuseOfItsNumber` has the second case.
