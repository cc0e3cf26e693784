# The end of a sendfile dropped a later lock on its file

**Found by.** A model, as an independent tester of the fix in [closing under a call](../closing-under-a-call.md).

**How it showed.** A thread closed the file under the call, opened it again and locked it. Another process then got the lock too.

**Cause.** Closing any descriptor of a file drops the process's locks on it, and the guest closed its private copy.

**Fix.** If the program has asked for a lock since the copy was made, and the file has one, the copy stays open for good.

**Test.** `tests/bugs/sockets/sendfile_drops_a_later_file_lock.py`.
