# CRIU cannot dump a process that sleeps through a departure

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After `vm depart`, `criu dump` fails with "Unix socket not found" for a process that has used rings and is asleep in a call that is
not on a socket.

**Cause.** The process still holds its channel's two bells, and only its own next socket call or wait closes them. The agent makes bells in an empty
network namespace, where CRIU does not look.

**Fix.** The agent [rouses the process](../moving-by-criu.md#a-sleeper) with a signal that the program never sees, and the guest closes the bells.

**Test.** `tests/bugs/migration/criu_cannot_dump_sleeping_process.py`
