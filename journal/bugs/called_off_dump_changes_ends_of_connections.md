# A reset could come between a departure and its dump

**Found by.** A model, by reading the prototype of [the flag for an unread reset](../resets-through-a-dump.md).

**Cause.** The agent looks at the sockets once, and CRIU dumps them later.

**Fix.** Resets from outside are dropped from the departure on. The script also guards the flag's price: with no dump the kernel still has its error, which must not come twice.

**Test.** `tests/bugs/migration/called_off_dump_changes_ends_of_connections.py`
