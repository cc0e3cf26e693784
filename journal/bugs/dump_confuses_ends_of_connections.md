# A dump confused the ends of connections

**Found by.** A model, as it wrote a test of CRIU alone for [the flag for an unread reset](../resets-through-a-dump.md).

**How it showed.** Of six connections that had ended in different ways, the two that had a FIN before their reset read `ECONNRESET` after the restore. One had more than a page unread.

**Cause.** The guest [took any pending error for one that a read would report](clean_close_before_dump_is_restored_as_reset.md).

**Fix.** The agent flags only a socket that has had no FIN.

**Test.** `tests/bugs/migration/dump_confuses_ends_of_connections.py`
