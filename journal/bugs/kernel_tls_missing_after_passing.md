# Kernel TLS was missing after a socket was passed

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A program attached kernel TLS and passed the socket to one outside Nearwire, whose keys then failed
with `ENOPROTOOPT`.

**Cause.** The guest puts the layer off until it has keys, and passing attached it only as part of a hand-back.

**Fix.** Passing attaches it when there is nothing to hand back too.

**Test.** `tests/bugs/passing/kernel_tls_missing_after_passing.py`.
