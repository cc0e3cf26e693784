# The hand-back of an error that a write had taken met a relative's read

**Found by.** A model, while it fixed [a related bug](hand_back_of_error_repeats_relatives_bytes.md).

**How it showed.** A child's long write took the peer's reset, and the child executed a command. Its parent's read of the peer's last words gave `EPERM`. By the code, it could also get them twice.

**Cause.** The parent knew of no error, so it read the kernel's queue directly while the agent copied and refilled that.

**Fix.** With bytes in that queue, no hand-back is made if a relative holds the socket, or it had changed hands before. The child leaves [the stand-in error](outside_reader_overtakes_stand_in_error.md) instead.
So a command outside Nearwire reads `EMSGSIZE` there in place of `ECONNRESET`.

**Test.** `tests/bugs/hand_back/hand_back_of_taken_error_meets_relatives_read.py`
