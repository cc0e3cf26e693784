# A failed splice took bytes from its pipe

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A splice into a socket that raced a `shutdown` took up to a record from the pipe, and neither sent
nor counted it.

**Cause.** The guest drained the pipe into a ring record before the commit. If the ring was sealed meanwhile it sent the
bytes by TCP, and dropped them if that failed.

**Fix.** Only the kernel's splice takes bytes from a pipe (../splice-goes-to-tcp.md).

**Test.** `tests/bugs/sockets/failed_splice_takes_bytes_from_the_pipe.py`.
