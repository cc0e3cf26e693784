# A failed `dup3` dropped a holder's mark

**Found by.** A model, as an independent tester.

**How it showed.** A threaded child's `dup3` onto a shared socket with `SO_LINGER` failed. The parent returned to rings, and the child skipped their bytes.

**Cause.** The guest copied the socket for a late close before it had checked the call's arguments. Closing that copy took the child's mark off a socket that it still held.

**Fix.** The copy is made after those checks.

**Test.** `tests/bugs/descriptors/failed_dup3_drops_holders_mark.py`
