# An old lost probe ended a quiet connection

**Found by.** A model, as an independent tester of release 0.4.0. Release 0.3.0 has it too.

**How it showed.** With gRPC's keepalive settings scaled down, a pause of 1.2 s lost one probe. Fifty queries then succeeded on rings. When the
connection next went quiet, it got `ETIMEDOUT`.

**Cause.** Only a packet clears the kernel's count of unanswered probes, and rings send none.

**Fix.** An upkeep that finds traffic and an unanswered probe seals the rings. The next messages go over TCP, and the connection is offered again.
That needs no agent, and serves an end that only reads. It costs a socket with keepalive one more system call, four times in each idle period.

**Test.** `tests/bugs/networks/old_lost_probe_ends_quiet_connection.py`.
