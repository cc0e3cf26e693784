# `MSG_WAITALL` turned a timeout into a clean end of file

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A read had part of its message from the ring when the connection timed out with `EHOSTUNREACH`. The
program got the part, then an end of file, and no error.

**Cause.** The guest's second kernel call had no bytes of its own, so it took the socket's error. The guest kept that
for the next call only if it was one of three numbers. A long write had the same list.

**Fix.** No list of numbers can be right: a timeout has the number of the last routing error, which is `EINVAL` for a
blackhole route. `has_taken_fatal_error` asks instead whether the connection is closed after the failure. Reads, writes
and `recvmmsg` all use it.

**Test.** `tests/bugs/sockets/waitall-turns-unreachable-into-eof.py`.
