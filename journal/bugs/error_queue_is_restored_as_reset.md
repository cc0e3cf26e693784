# The error queue came back from a dump as a reset

**Found by.** A model, which read it in the code, and another showed it.

**How it showed.** A connection had ended cleanly both ways, with a zero-copy completion uncollected. After a move by CRIU its read gave `ECONNRESET`.

**Cause.** [The note that is made before a dump](restore_confuses_reset_and_end.md) took any `POLLERR` on a closed socket for an unread error.

**Fix.** A socket that uses its error queue gets no such note if it has had the peer's FIN. The kernel shows that FIN only with less than a page unread, so with more [the reset stays](error_queue_behind_a_page_is_restored_as_reset.md), as the safer answer.

**Test.** `tests/bugs/migration/error_queue_is_restored_as_reset.py`
