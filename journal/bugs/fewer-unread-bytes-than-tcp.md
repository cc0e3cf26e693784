# A socket took fewer unread bytes than TCP

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** After bulk traffic, two programs that both wrote 6 MiB before they read waited for each other for
ever. On TCP they did not.

**Cause.** TCP grows the receive buffer with its traffic, and ring traffic left it at 128 KiB.

**Fix.** The guest grows it with the ring's largest burst. See ../upkeep.md.

**Test.** `tests/bugs/sockets/fewer-unread-bytes-than-tcp.py`.
