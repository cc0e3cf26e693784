# A second dial delivered the first connection's bytes

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A client retried `connect` on a socket that had been reset, and read the old ring bytes as the new answer.

**Cause.** The guest knew of disconnects only by `AF_UNSPEC`. The kernel also disconnects when `connect` reports the failure of a
non-blocking one.

**Fix.** Every `connect` on a socket that has been offered first looks for an ended connection, and forgets it where the kernel would
(`src/guest/process/redial.cpp`).

**Test.** `tests/bugs/sockets/redial_delivers_old_connections_bytes.py`, and the differential case `Redial.AfterAResetDropsTheOldBytes`.
