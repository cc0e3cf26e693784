# A reset that was lost in a migration's blackout left a reader waiting for ever

A model found it, as an independent tester of release 0.3.0. The peer closed on unread bytes meanwhile, and the reader
had no keepalive. Plain TCP does the same.

**Cause.** A reset is sent once.

**Fix.** A VM that arrives has a keepalive sent on each connection, which draws the reset again. [A socket is reset
only when its own connection stays silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/load/lost_reset_hangs_reader.py` shows it.
