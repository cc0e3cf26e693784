# An exec during a rollback reset its connection

**Found by.** A model, as an independent tester. It is in no release.

**How it showed.** Release 0.3.0 was installed over this one. A running program executed another on unread ring bytes during the reload, and that read `ECONNRESET`.

**Cause.** An `exec` that leads to a guest does not wait for an agent that is not listening, and passes a wrapper. The earlier release's guest does not look for one.

**Fix.** If its own library or loader has been replaced, the process waits the full 5 s for an agent, as for a program outside Nearwire.

**Test.** `tests/bugs/upgrades/exec_during_rollback_resets.py`
