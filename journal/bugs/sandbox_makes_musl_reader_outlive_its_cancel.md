# A reader could not be cancelled after a filter

**Found by.** A model suspected it, as an independent tester of release 0.4.0, and another showed it.

**How it showed.** With musl, `pthread_cancel` never ended a `read` that had been under way as a filter went in.

**Cause.** musl cancels only a thread that its handler finds in its own wrapper, and the guest no longer moved it there.

**Fix.** The thread is [got out of the guest](../standing-aside.md) first.

**Test.** `tests/bugs/sandboxes/sandbox_makes_musl_reader_outlive_its_cancel.py`
