# Calls that did not wait never saw a reset

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A second after `ss -K`, a peek found the connection alive, and writes on the destroyed socket reached
the peer.

**Cause.** Only a wait, or a second empty read, asked the kernel.

**Fix.** A read or write on rings asks the kernel if nothing has for 4 ms. See ../upkeep.md.

**Test.** `tests/bugs/sockets/reset-unseen-by-calls-that-do-not-wait.py`.
