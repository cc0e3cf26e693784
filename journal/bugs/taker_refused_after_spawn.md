# pidfd_getfd failed after the holder had called system()

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** With the agent running, `pidfd_getfd` gave `EBUSY` on a socket whose holder had called `system()` with bytes unread.

**Cause.** The vfork child saved the bytes, and the mark that tells a taker where they are went with that child.

**Fix.** The bytes are handed back at the `exec`, so the taker needs no copy.

**Test.** `tests/bugs/passing/taker_refused_after_spawn.py`.
