# A clean exit of a VM's process cut its queued bytes

A model found it, as an independent tester of release 0.3.0. A server wrote 2 MB, closed and exited with 0. Its client
was reset after 1 s.

**Cause.** Sockets that existed at a death were reset after 1 s even if they answered.

**Fix.** The VM's host resets only the sockets that programs still hold. [A socket is reset only when its own
connection stays silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/crashes/clean_exit_cuts_queued_bytes.py` shows it.
