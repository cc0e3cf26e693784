# The grandchild of a killed writer got a reset

**Found by.** The random sequences of the differential tests, before any release.

**How it showed.** A process was killed in a run, and its idle child forked and exited at once, as a daemon does. The grandchild's connection was reset.

**Cause.** The agent listed the VM's processes once, and the child had gone when its turn came.

**Fix.** While some socket has no heir, the agent also asks the processes that have been born since, for eight rounds at most.

**Test.** `tests/bugs/fork_and_exec/killed_parents_grandchild_is_reset.py`.
