# A VM's first connection passed for an earlier owner's

A model found it when `query_spares_dumped_connection` failed once on a busy machine. Release 0.4.0 has it.

**Cause.** A socket that was last heard before its peer's address changed hands is reset if the peer's agent misses its other end for 1.1 s. The kernel's coarse clock was allowed for
by moving that moment 20 ms later, also for an address that had never had another owner. So a connection made in those 20 ms was reset while CRIU held its other end.

**Fix.** With no sign of an earlier owner the 20 ms count the other way. The time that the listing took now counts for the socket too, as it did after a death.

**Test.** `tests/bugs/migration/first_owners_first_connection_is_disowned.py`
