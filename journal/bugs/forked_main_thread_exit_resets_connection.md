# The end of a main thread went unnoticed in a child of another thread

**Found by.** A model, as an independent tester of [the first fix](main_thread_exit_resets_connection.md). Release 0.3.0 has the bug too.

**How it showed.** A thread other than the main one forked. In the child it called `pthread_exit`, while a new thread had ring bytes unread.
A migration then turned a clean close into `ECONNRESET`, and the peer's `system()` stalled for 5 s.

**Cause.** The forking thread is the child's main thread, but the guest watched no thread's exit in such a child.

**Fix.** The child of glibc's `fork` now watches the thread that forked.

A child of musl's `fork` needed [a fix of its own](musl_child_of_thread_resets_clean_close.md).

**Test.** `tests/bugs/fork_and_exec/forked_main_thread_exit_resets_connection.py`.
