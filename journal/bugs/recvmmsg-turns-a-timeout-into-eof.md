# `recvmmsg` turned a timeout into a clean end of file

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A connection that timed out after the first message of a `recvmmsg` never gave its error.

**Cause.** The guest makes one `recvmsg` for each message, as the kernel does, but kept a later error only if it was
`ECONNRESET`.

**Fix.** It keeps every error that ends the connection, by the same test as for `MSG_WAITALL`. The call stays on rings,
since the loop is needed anyway for bytes that are unread there.

**Test.** `tests/bugs/sockets/recvmmsg-turns-a-timeout-into-eof.py`.
