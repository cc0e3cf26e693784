# Behind a page of bytes, the error queue comes back from a dump as a reset

This bug is open. It is what remains of [a wider bug](error_queue_is_restored_as_reset.md).

**Found by.** A model, by reading its own fix.

**How it shows.** A connection has ended cleanly both ways, with 5,000 bytes unread and a zero-copy completion uncollected. After a move by CRIU it reads those bytes, and then `ECONNRESET`.

**Cause.** `POLLERR` may stand for the completion or for a reset, and `TCP_ZEROCOPY_RECEIVE` shows the FIN only with less than a page unread.

**Why it stays.** No fix was built. `TCP_INQ` would show the FIN, but other threads' reads would see that option while it was set. A guess the other way would give a false end of file.

**Test.** `tests/bugs/migration/error_queue_behind_a_page_is_restored_as_reset.py`
