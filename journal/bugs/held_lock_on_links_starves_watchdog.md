# systemd's watchdog killed an agent that waited for the lock on links

A model found it by reading, as a tester of the operator's tools.

**Cause.** The supervisor [spares such a worker](held_lock_on_links_kills_worker.md), but fed the watchdog only on a heartbeat. After 10 s systemd would kill both,
and their successors would wait for the same lock.

**Fix.** The supervisor feeds the watchdog whenever it spares the worker.

**Test.** `tests/bugs/agent/held_lock_on_links_starves_watchdog.py` stands in for systemd's socket.
