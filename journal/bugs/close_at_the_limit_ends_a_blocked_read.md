# A close at the descriptor limit ends a blocked read

**Found by.** A model, while writing the manual of an earlier release. Another wrote the script.

**How it showed.** Under a limit of 64, a read whose socket another thread had closed gave `EBADF` in place of its answer.

**Cause.** The guest makes the call in steps, and has no room for a copy of the socket.

**Fix.** None, and the bug is open. The guest could keep the program's own number until the call ends. But a program at its limit
closes a descriptor to get one, and would then get `EMFILE` for as long as the read sleeps. [Later attempts](../accept-at-the-limit.md#two-faults-of-close-that-have-no-cure-yet) found no cure either.

**Attempt.** We [built a copy at any free number](../alternatives/remaining-faults/README.md). The script passed, since its table has room. With the table full, the read gave `EBADF` as before.
With room, the program could open 60 more files while the read slept, against 61 on plain TCP. So it swaps one wrong result for another, and it is not in the product.

**Test.** `tests/bugs/descriptors/close_at_the_limit_ends_a_blocked_read.py`.
