# A holder's write vanished in a taker's hand-back

**Found by.** A model read it in the code, while it fixed [the same for an idle child](parents_write_lands_in_childs_hand_back.md). Another showed it.

**How it showed.** A server with unread ring bytes was held up just before a write over TCP. Another process took the socket with `pidfd_getfd`, and started a command.
The write returned its full count, but the peer read `one three` for `one two three`.

**Cause.** The write had found its ring unfrozen, and so did not hold hand-backs off. It then ran on a socket in repair mode.

**Fix.** A write over TCP, a `shutdown` and the report of a loss set `kIsInCall` in the slot before they look at the ring. The agent freezes the ring before it looks at that bit,
and turns the taker away while it is set. `tests/model/holders_taken.pml` checks the order. Marking the kernel's socket instead would cost every spill three system calls.

**Cost.** Those calls make two more atomic operations. `pidfd_getfd` gives `EBUSY` if a holder with unread bytes stays stopped inside such a call for 5 s.
By the code, an option that the holder sets or reads can still meet a taker's hand-back. That moves no bytes.

**Test.** `tests/bugs/hand_back/holders_write_lands_in_takers_hand_back.py`
