# A wait with a timeout of 0 misses a byte that a forked child has handed back

**Found by.** A model, as an independent tester of [another fix](zero_wait_misses_unread_byte.md). The code before that fix has the bug too.

**How it showed.** A byte was unread in a ring. One thread forked, and the child executed a command that inherited the socket. Another thread's level-triggered `epoll_wait`
with a timeout of 0 returned nothing. A later call reported the byte. No `poll`, `select` or blocking wait missed it.

**Cause.** From reading: the wait asks the kernel before the child's hand-back ends, and looks for saved bytes after it. Only the process's own moves of unread bytes make it look again.

**Fix.** A level-triggered watch whose saved bytes have gone asks the kernel again before it leaves the ready list.

**Test.** `tests/bugs/epoll/zero_wait_beside_childs_exec_misses_byte.py` showed it in 20 of 20 runs.
