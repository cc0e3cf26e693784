# CRIU cannot dump a process that sleeps through a departure

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After `vm depart`, `criu dump` fails with "Unix socket not found" for a process that has used rings and is asleep in a call that is
not on a socket.

**Cause.** The process still holds its channel's two bells, and only its own next socket call or wait closes them. The agent makes bells in an empty
network namespace, where CRIU does not look.

**Fix.** None; this is open. Both ends hold the same two bells, so whichever VM's namespace had them, the other could not be dumped, and would gain a
socket that reaches its peer's abstract addresses. The guest has no thread or signal of its own by which the agent could wake it, and a signal would
cut the program's sleep short. A pair of Unix sockets with one end in each VM would not help, since CRIU refuses half of a stream. An eventfd can be dumped, but its other holder
can make a write to it block. No byte is at risk, since the dump fails.

**Test.** `tests/bugs/debian/criu_cannot_dump_sleeping_process.py`, which is marked as open
