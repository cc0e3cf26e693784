# A neighbour's stalled file stopped a departure

**Found by.** A model, as tester. Release 0.5.0 does not have it.

**How it showed.** A `sleep` outside Nearwire had a file on a stalled FUSE mount. After a client in its VM had exited on rings, the VM could not migrate.

**Cause.** The search for heirs borrowed that file for its descriptor's number, and then waited in its `close`.

**Fix.** The agent reads a descriptor's link before it borrows. [The decision](../proof-of-a-death.md) has the options.

**Test.** `tests/bugs/migration/neighbours_stalled_file_stops_departure.py`
