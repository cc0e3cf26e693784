# A move home undid a renice

**Found by.** A model, as an independent tester of [the short slices](../homes-that-give-way.md), before any release had them.

**How it showed.** A thread that was reniced every 0.3 ms lost 3 changes in 11 moves.

**Cause.** Only `sched_setattr` sets a slice, and it always writes the niceness too. The thread read that, waited for its home core, and then wrote it back.

**Fix.** The guest and the agent each read the policy in the call before the one that writes it. A change between those two calls can still be lost, since the kernel has no way to set a slice alone.

**Test.** `tests/bugs/services/move_home_undoes_renice.py`
