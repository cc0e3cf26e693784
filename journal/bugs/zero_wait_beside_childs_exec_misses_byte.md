# A wait with a timeout of 0 misses a byte that a forked child has handed back

**Found by.** A model, as an independent tester of [another fix](zero_wait_misses_unread_byte.md). The code before that fix has the bug too.

**How it showed.** A byte was unread in a ring. One thread forked, and the child executed a command that inherited the socket. Another thread's level-triggered `epoll_wait`
with a timeout of 0 returned nothing. A later call reported the byte. No `poll`, `select` or blocking wait missed it.

**Cause.** From reading: the wait asks the kernel before the child's hand-back ends, and looks for saved bytes after it. Only the process's own moves of unread bytes make it look again.

**Fix.** A level-triggered watch whose saved bytes have gone asks the kernel again before it leaves the ready list.

**It came back** with the recall, on saturated cores, in 3 of 15 runs and later in 8 of 15. The next wait as a rule had the byte.
From reading, another thread left the slot after the wait had asked the kernel, and before it looked at the ring. A wait that would return nothing now asks once more, if it has met a listed watch whose ring had stopped.
A recalled byte can also lie in the socket's backlog while another call has its lock, so the wait now takes that lock first. The two changes were tested only together.

**Test.** `tests/bugs/epoll/zero_wait_beside_childs_exec_misses_byte.py` showed it in 20 of 20 runs.
