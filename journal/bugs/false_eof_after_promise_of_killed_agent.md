# A clean EOF after the agent broke its promise

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A migration was confirmed while the reader's socket was locked. The agent and then the reader were killed, and the writer
read a clean EOF after lost bytes.

**Cause.** After 50 ms the agent told the writer that reset-on-close was set, when it had only borrowed the socket.

**Fix.** The promise is gone. A seal waits up to a second, and a writer with no proof takes a FIN for a reset. See [the
design](../changing-hands.md).

**Test.** `tests/bugs/sockets/false_eof_after_promise_of_killed_agent.py`.
