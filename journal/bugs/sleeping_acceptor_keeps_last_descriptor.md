# A sleeping accept kept the last descriptor

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A program with a pool of accepting threads got `EMFILE` one descriptor early.

**Cause.** As for [`dup2`](dup2_onto_acceptors_copy_fails.md).

**Fix.** A call that gives `EMFILE` dislodges those threads, and is made again.

**Test.** `tests/bugs/threads/sleeping_acceptor_keeps_last_descriptor.py`.
