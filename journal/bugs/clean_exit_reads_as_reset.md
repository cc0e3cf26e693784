# A clean exit read as a reset

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A server answered and exited without `close`. A client that wrote just after the FIN read `ECONNRESET` in place of the end of file.

**Cause.** The rings stayed open until the agent noticed the exit, so the late write looked like bytes that the server had died on.

**Fix.** Exit and `exec` seal the rings, as `close` does.

**Test.** `tests/bugs/sockets/clean_exit_reads_as_reset.py`, and the differential case `Ending.ByExitIsCleanThoughAWriteFollows`.
