# After a restore, a reset and an end of file were confused

**Found by.** A model, as an independent tester.

**How it showed.** A connection that was reset before a dump read as a clean end, if its process had run a command or had shut the socket down.
And long after a restore, a write to a peer that had closed cleanly made the next read give `ECONNRESET`.

**Cause.** [An earlier fix](reset_in_dump_is_restored_as_eof.md) took any closed socket with a new cookie for a reset one, unless it might be shared or had shut down.

**Fix.** When a process lets go of its agent, it notes which of its sockets are closed with an unread error. It does not take the error, so nothing changes if no dump follows.
A socket counts as restored in the closed state only if it has sent no byte since. A first try also asked for the FIN by which CRIU closes it, but on loopback the sleeper's test then lost its error. The old guess remains for a reset that comes between the departure and the dump.

**What is left.** An unread `EPIPE` comes back as `ECONNRESET`, since only taking an error tells which it is.

**Test.** `tests/bugs/migration/restore_confuses_reset_and_end.py`
