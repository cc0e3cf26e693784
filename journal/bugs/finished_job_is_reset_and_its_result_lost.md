# A finished job's connection was reset, and its result lost

A model found it, as an independent tester of release 0.3.0. A job sent 50,000 bytes and exited with 0. Its cleanly
closed connection was reset, and HAProxy passed on 17 kB.

**Cause.** A container's end counted as a crash, even for sockets that had its FIN.

**Fix.** Its record is marked as an exit, and such sockets are left alone until they are written to. [A socket is reset
only when its own connection stays silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/containers/finished_job_is_reset_and_its_result_lost.py` shows it.
