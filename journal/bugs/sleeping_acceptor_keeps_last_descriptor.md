# A sleeping accept keeps the last descriptor

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A program with a pool of accepting threads got `EMFILE` one descriptor early.

**Cause.** As for [`dup2`](dup2_onto_acceptors_copy_fails.md).

**Fix.** None, and the bug is open. We dislodged those threads at `EMFILE`, and took that back since it [made their calls
fail](emfile_elsewhere_fails_blocked_accept.md).

**Test.** `tests/bugs/descriptors/sleeping_acceptor_keeps_last_descriptor.py`.
