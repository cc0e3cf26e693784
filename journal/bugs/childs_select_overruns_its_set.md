# A command's `select` read past its set

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A program with a connection on rings ran a command that calls `select(getdtablesize(), ...)` with an ordinary set. The call gave `EBADF`.

**Cause.** The command inherits a table of descriptors that its parent's guest has stretched. Its own guest makes up for that, but saw no calls, since the command had no socket.

**Fix.** A `select` or `pselect` of more than `FD_SETSIZE` descriptors starts the redirection. A command outside Nearwire still gets the stretched table.

**Test.** `tests/bugs/fork_and_exec/childs_select_overruns_its_set.py`
