# A restored client's command reads a clean close as a reset

**Found by.** A model, as a tester of [the fix](restored_clients_command_reads_reset_as_eof.md) that brought it in.

**How it shows.** A server closes cleanly, and its client writes once more, which draws a reset. After a move by CRIU, `cat` reads the whole answer from that socket and then `ECONNRESET`.

**Cause.** Before a dump the guest notes that the socket has an error, but not that a FIN came first. The program's own reads met that note already, and the fix gives it to the next holder too.

**Why it stayed for a release.** The fix was kept because without it a cut-off answer reads as a whole one, which is worse.

**Fix.** The guest's note is gone. [The agent flags the socket itself](../resets-through-a-dump.md), and only if a read would give an error.

**Test.** `tests/bugs/migration/restored_clients_command_reads_clean_close_as_reset.py`
