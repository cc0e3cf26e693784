# A lost reset still hung a client that had heard only the handshake

A model found it, as an independent tester of [the cure for a lost reset](lost_reset_hangs_reader.md).

**Cause.** Such a socket was not asked about. After a SYN cookie and a lost ACK its peer has no socket yet, and a keepalive
would draw a reset.

**Fix.** It is asked about, and says what it is. The peer's agent answers that it cannot tell only if its VM has ever sent a
cookie.

**Test.** `tests/bugs/crashes/lost_reset_hangs_reader_that_only_listens.py` shows it.
