# A stale mark stalled each of an heir's children

**Found by.** A model, as a tester of the round's fixes. One of those had made it worse.

**How it showed.** A process forked and exited with a request unread in its ring, and its heir read that. Each child of the heir then waited 0.5 s at its first call on the socket.
After the peer's FIN it waited a second, and its signal ended the heir's `poll` with `EINTR`.

**Cause.** Only a holder with the slot can tell that the ring's bytes have arrived, so their mark stays after such an exit. The child took any living holder for the one with the ring.

**Fix.** A holder's mark has a third byte while it has the slot, and a child asks only that holder. Beside a holder without it, the child does not wait for the ring's bytes, since that one has waited already.

**Test.** `tests/bugs/fork_and_exec/stale_mark_stalls_heirs_children.py`
