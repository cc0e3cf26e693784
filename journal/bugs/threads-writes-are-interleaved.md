# Threads' long writes were mixed

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** Blocking sends of 256 KiB or more from several threads were mixed into each other although the buffer
had room for all, even with a peer on another host.

**Cause.** A long write was made in steps of 128 KiB, so that it could move up to a ring half-way. No lock was held
between the steps, in either of the two places that made them.

**Fix.** The steps are gone. A write gives the kernel all that it has left in one call, within the turn in which it
filled the ring. One write that begins before its connection is paired now stays on TCP to its end.

**Test.** `tests/bugs/sockets/threads-writes-are-interleaved.py`.
