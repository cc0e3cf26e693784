# After a departure, a taker read a clean end in place of a killed writer's bytes

**Found by.** A model, while it fixed [the same for a child](departure_hides_killed_writers_bytes.md).

**How it showed.** A writer was killed, and its reader asked for `SO_ERROR`. After the reader's VM had departed, a program that took the socket with `pidfd_getfd` read no bytes and a clean end.

**Cause.** The departure removes the marks of a socket with no relatives, and the socket's reset had been taken for a FIN.

**Fix.** The guest then sets the option that stands for an unread reset, which CRIU saves. The taker gets that error, as it would with no departure. The owner clears it when it has read or refilled the bytes.

**Test.** `tests/bugs/migration/taker_after_departure_misses_killed_writers_bytes.py`
