# A taker read a clean EOF after the peer died on unread bytes

**Found by.** A model, as an independent tester of the changes since 0.3.0. That release has it too.

**How it showed.** A client wrote to its ring and made no further call, and the server was killed without reading. A process that then took
the client's socket with `pidfd_getfd` read a clean EOF.

**Cause.** The agent gave a taker the unread bytes of its own end, and told it nothing of those that its end had sent.

**Fix.** The agent's answer says whether those are safe. A taker that has no proof within a second is in doubt, and reads a FIN as a reset.
See [the design](../changing-hands.md).

**Test.** `tests/bugs/passing/taker_reads_false_eof.py`.
