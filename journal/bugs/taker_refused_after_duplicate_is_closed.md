# pidfd_getfd failed after the holder had closed a duplicate

**Found by.** A model, as an independent tester of the changes since 0.3.0.

**How it showed.** With saved bytes, a holder closed one of two descriptors. A taker then got `EBUSY`.

**Cause.** Closing any descriptor of a file takes the process's locks off it, and only the holder's mark was put back. A fork now saves
bytes, which made this common.

**Fix.** The mark that shows takers the saved bytes is put back too, and the close waits a moment for a thread whose turn rests on a mark.

**Test.** `tests/bugs/passing/taker_refused_after_duplicate_is_closed.py`.
