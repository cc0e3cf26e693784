# A stopped holder blocked the others' writes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A helper was stopped while it read saved bytes. Its parent's send with `MSG_DONTWAIT` slept until it ran again.

**Cause.** Writes took the same exclusive lock as reads of saved bytes, to keep out of hand-backs.

**Fix.** The gate takes no exclusive lock, and never waits for another holder.

**Test.** `tests/bugs/passing/stopped_holder_blocks_the_others.py`.
