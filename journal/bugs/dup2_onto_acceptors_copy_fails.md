# dup2 could not have the number of a listener's copy

**Found by.** A model, as an independent tester of the fix in [closing under a call](../closing-under-a-call.md).

**How it showed.** A pool of threads accepted on one listener, and `dup2` onto descriptor 896 gave `EBUSY`.

**Cause.** Threads that lose the race for a connection sleep in the kernel on the guest's copy of the listener.

**Fix.** They are [dislodged](../closing-under-a-call.md#accept), and go back to their wait.

**Test.** `tests/bugs/descriptors/dup2_onto_acceptors_copy_fails.py`.
