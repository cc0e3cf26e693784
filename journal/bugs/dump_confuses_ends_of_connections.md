# A dump confused the ends of connections

**Found by.** A model, by reading [what the guest's note left out](reset_in_dump_is_restored_as_eof.md).

**How it showed.** A program that had never called its agent read a clean end of file after a restore, where its peer had reset the connection.

**Cause.** CRIU loses a pending error, and only a process with a session noted it.

**Fix.** [The agent flags the socket](../resets-through-a-dump.md), and every guest reads that flag.

**Test.** `tests/bugs/migration/dump_confuses_ends_of_connections.py`
