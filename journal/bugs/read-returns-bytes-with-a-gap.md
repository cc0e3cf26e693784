# One read returned bytes with a gap between them

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** With three threads reading one socket, a single read returned bytes that were not consecutive in the
stream.

**Cause.** A read took the ring's last bytes in its turn, ended the turn, and then went on into the kernel's queue.
Another thread's read got in between.

**Fix.** The read takes the kernel's queued bytes in the same turn, and for saved bytes within the turn among processes
too. Only `MSG_WAITALL` that has to wait leaves the turn, as it leaves the kernel's lock.

**Test.** `tests/bugs/sockets/read-returns-bytes-with-a-gap.py`. It reads by `recvmmsg`, which still uses rings, so it
tests this path.
