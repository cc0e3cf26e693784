# A spawned child could not tell that its parent had ended

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A `vfork` child waited for a lock that a thread of its parent had died with, and kept all the server's sockets open. The client got no end of file. Either the
child was in a new PID namespace, or a third thread had executed a program.

**Cause.** [The child asked whether its parent's process id lived](killed_spawner_leaves_hung_child.md). In a new namespace it has no such id, and after an `exec` the id lives on.

**Fix.** For the time of the `vfork`, the parent's thread names a futex as the one that it is about to take, in its list of robust futexes. The kernel marks that as the thread dies, in the memory that
the child shares. `set_tid_address` would do that too, but must be undone by a call after the `vfork`, when another thread may have installed a filter that kills for it.

**Cost.** Two to five more system calls for each spawn. If the thread holds a robust mutex as it spawns, or a filter refuses `get_robust_list`, the child
[goes by the id as before](robust_mutex_holder_leaves_hung_child.md).

**Test.** `tests/bugs/fork_and_exec/spawned_child_misses_parents_end.py`
