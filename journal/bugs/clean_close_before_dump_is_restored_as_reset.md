# A clean close before a dump came back as a reset

**Found by.** A model, as an independent tester.

**How it showed.** A server sent its whole answer and closed. The client wrote once more, which drew a reset, and CRIU moved it. It read the answer and then `ECONNRESET`, where TCP gives the end of the file.

**Cause.** [The note that is made before a dump](restore_confuses_reset_and_end.md) took any pending error for one that a read would report. No read reports an error behind a FIN.

**An attempt.** We left the note out if `TCP_ZEROCOPY_RECEIVE` showed a FIN, and the script passed. But [an urgent byte passes for a FIN there](urgent_byte_passes_for_fin_before_dump.md), which gave a false end of file. That is the worse bug, so we undid the change.

**Fix.** The guest's note is gone. [The agent flags the socket itself](../resets-through-a-dump.md), and only if a read would give an error.

**Test.** `tests/bugs/migration/clean_close_before_dump_is_restored_as_reset.py`
