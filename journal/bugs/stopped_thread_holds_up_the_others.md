# A thread that a debugger stops holds up the others

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A tracer stopped one thread at its first message to the agent. Another thread's `socket` waited until it ran again.

**Cause.** The session, the table of descriptors and the slots change under one lock.

**Fix.** None, and the bug is open. A lock of the session's own would move the wait to the next system call that is made under the
process's lock, and a thread can be stopped at any of those. Nobody can take over from a holder that is half way through a change. The
C library's allocator has the same fault, and a debugger that stops all threads, as is usual, meets neither.

**Test.** `tests/bugs/sockets/stopped_thread_holds_up_the_others.py`.
