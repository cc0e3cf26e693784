# A spawner with a robust mutex left a child that hung

**Found by.** A model, as an independent tester of [the fix that caused it](spawned_child_misses_parents_end.md).

**How it showed.** A server was killed while one thread forked, and another spawned with a robust mutex held. In 2 of 20 kills the child waited for ever, with the server's sockets open.

**Cause.** The guest leaves a list of robust futexes alone while it is in use. And that fix had dropped the look at the parent's process id.

**Fix.** The child looks at the id again where there is no futex. Such a child still misses an `exec`, or a death from a new PID namespace.

**Test.** `tests/bugs/fork_and_exec/robust_mutex_holder_leaves_hung_child.py`
