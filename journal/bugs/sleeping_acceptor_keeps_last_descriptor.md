# A sleeping accept keeps the last descriptor

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A program with a pool of accepting threads got `EMFILE` one descriptor early.

**Cause.** As for [`dup2`](dup2_onto_acceptors_copy_fails.md).

**Fix.** Those threads are dislodged when the guest gives way, while numbers are still free, and each [claims one](waiting_accept_reserves_no_number.md).
Dislodging them only at `EMFILE` had [made their calls fail](emfile_elsewhere_fails_blocked_accept.md). No new copy is used while the program is that near its limit.

**Test.** `tests/bugs/descriptors/sleeping_acceptor_keeps_last_descriptor.py`.
