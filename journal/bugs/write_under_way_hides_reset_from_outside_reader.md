# A write under way hides a reset from a reader outside Nearwire

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A socket went through `exec` while a thread was in one long write. A reset came between that write's look at the
socket and its next step, and the other program read an end of file.

**Cause.** Every send that has moved no byte takes the socket's error, and no flag prevents that. Finishing the write in one call still
has that call's start.

**Fix.** None, and the bug is open. We weighed three ways to put the error back. A hand-back rebuilds the socket under a reader that
heeds no gate, and could reorder its bytes. A disconnect empties the queue. A failed `recvmmsg` stores its error in the socket and
spoils nothing, but cannot store `ECONNRESET`. All three come too late for a reader that the reset has woken. On TCP the writer's next
call takes the error from such a reader in the same way.

**Test.** `tests/bugs/threads/write_under_way_hides_reset_from_outside_reader.py`.
