# A taker beside a close missed the peer's death

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** A holder had sent a request, and was held up just before the kernel closed its descriptor. The peer was
killed with the request unread. A process that then took the socket with `pidfd_getfd` read a clean end of file.

**Cause.** The holder had left its slot, so nobody could tell the taker that bytes were at stake in the peer's ring.

**Fix.** A sole holder that closes before its own bytes are safe leaves the mark that it already left for unread ones, and
the taker gets `EBUSY`. Such a close makes two more system calls.

**Test.** `tests/bugs/passing/taker_beside_close_misses_peers_death.py`.
