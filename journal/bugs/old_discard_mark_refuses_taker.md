# An old mark made `pidfd_getfd` fail for good

**Found by.** A model, as an independent tester before release.

**How it showed.** A parent closed a socket on ring bytes that its child then read. Much later, a process that took the socket from the child got `EBUSY`.

**Cause.** The close left `kDiscardMark`, and nothing removed it.

**Fix.** A holder that proves to be alone removes it with the other marks.

**Test.** `tests/bugs/passing/old_discard_mark_refuses_taker.py`
