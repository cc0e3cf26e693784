# An inherited connection reported a crash as ECONNABORTED

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** `cat`, executed on a connection, got `ECONNABORTED` when its peer's VM crashed, where other programs get `ECONNRESET`.

**Cause.** To start faster, the library left an inherited connection alone until the program had made 64 calls, so nothing translated the
error.

**Fix.** The guest follows each connection that another guest has left to it from the program's start. The triggers on `read` and `write`
are gone. A program that is executed for each connection now pays for redirecting its calls.

**Test.** `tests/bugs/crashes/crash_error_after_exec.py`.
