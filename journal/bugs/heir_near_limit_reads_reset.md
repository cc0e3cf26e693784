# A half-closed writer's heir read a reset near its descriptor limit

**Found by.** A model, as a tester of [the fix for such heirs](half_closed_writers_heir_reads_reset.md).

**How it showed.** With the agent frozen, a process with few numbers free was passed a socket that had shut down. It read the peer's clean close as `ECONNRESET`.

**Cause.** The wrapper's pipe was dropped if there was no room among the guest's usual numbers.

**Fix.** It then takes a high free number, which it gives up when the program needs that. [With under four free](heir_at_limit_loses_socket.md) the fault remains.

**Test.** `tests/bugs/passing/heir_near_limit_reads_reset.py`
