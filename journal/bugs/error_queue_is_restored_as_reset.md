# The error queue came back from a dump as a reset

**Found by.** A model, which read it in the code, and another showed it.

**How it showed.** A connection had ended cleanly both ways, with a zero-copy completion uncollected. After a move by CRIU its read gave `ECONNRESET`.

**Cause.** [The note that is made before a dump](restore_confuses_reset_and_end.md) took any `POLLERR` on a closed socket for an unread error.

**An attempt.** We left the note out if `TCP_ZEROCOPY_RECEIVE` showed a FIN, and the script passed. But [an urgent byte passes for a FIN there](urgent_byte_passes_for_fin_before_dump.md), which gave a false end of file. That is the worse bug, so we undid the change.

**Fix.** The guest's note is gone. [The agent flags the socket itself](../resets-through-a-dump.md), and only if a read would give an error.

**Test.** `tests/bugs/migration/error_queue_is_restored_as_reset.py`
