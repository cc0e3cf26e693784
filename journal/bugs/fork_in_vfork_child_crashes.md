# A vfork child's own child died at exec

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** In a double fork whose first step was a vfork, the grandchild died of `SIGSEGV` in `execve`.

**Cause.** The guest did nothing before a fork in a vfork child, so the grandchild had slots in a channel that it did not map.

**Fix.** Such a fork counts as a change of hands for every connection, and each forked child forgets its parent's slots.

**Test.** `tests/bugs/fork_and_exec/fork_in_vfork_child_crashes.py`.
