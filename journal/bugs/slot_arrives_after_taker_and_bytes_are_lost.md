# A socket took a slot just after it was taken

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A process took a socket with `pidfd_getfd` between the agent's search and the holder's next call. The holder took the
slot, and the taker missed later bytes.

**Cause.** An earlier search was allowed to overrule the taker's mark, however old it was.

**Fix.** Nothing clears a taker's mark any more. A socket that has gone through `exec`, been passed or been taken stays on TCP for good, in
every holder, and the search is gone. See [the design](../changing-hands.md).

**Test.** `tests/bugs/migration/slot_arrives_after_taker_and_bytes_are_lost.py`.
