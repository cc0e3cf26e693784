# A dead connection looked connected to getpeername

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** `getpeername` succeeded after the peer had died on unread ring bytes, where TCP gives `ENOTCONN`.

**Cause.** Only reads, writes and waits turned the dead peer's FIN into a reset.

**Fix.** `getpeername`, `TCP_INFO`, `SO_ERROR`, `shutdown` and `connect` all look for a loss first.

**Test.** `tests/bugs/sockets/dead_connection_looks_connected_to_getpeername.py`, and the differential case `Ending.ShowsInEveryCheckOfTheConnection`.
