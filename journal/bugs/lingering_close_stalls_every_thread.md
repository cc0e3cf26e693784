# A lingering close stalled every thread

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** Java closed a socket with `SO_LINGER` under a blocked writer. For 8 s no thread could open or close a socket.

**Cause.** The call's end closed the last descriptor under `process_lock`.

**Fix.** It closes that after the lock. A close that waited for a short call to finish is still made under it, which needs the close to fall
within that call's copy.

**Test.** `tests/bugs/descriptors/lingering_close_stalls_every_thread.py`, and `Lingering.AtTheEndOfACallStallsNoOtherThread`.
