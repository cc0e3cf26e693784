# An exit in its reader's blackout lost the last bytes

A model found it, as an independent tester. The reader had 0.33 of 2 MB, and then `ECONNRESET`.

**Cause.** After a death, 0.1 s with no answer condemns a socket, and a VM in its blackout can ask nothing.

**Fix.** A departed VM's questions do not count while it has no carrier, or for 1.1 s afterwards. If its peer has crashed, the error comes after `vm arrive`.
A VM that is paused without departing was [spared later](exit_in_readers_pause_loses_tail.md).

**Test.** `tests/bugs/crashes/exit_in_readers_blackout_loses_tail.py`
