# A failed exec turned a later close into a reset

A model, working as a tester of the draft of 0.6.0, found it.

**How it showed.** An `exec` failed while a long request was on its way from the ring. The server read it, answered and closed, and its client
got a tenth of the answer and a reset.

**Cause.** An `exec` sets reset-on-close for unread bytes before it knows that it will succeed, and nothing took that back.

**Fix.** A failure takes it back, and so does another thread's read of the last byte meanwhile. See ../closing.md.

**Test.** `tests/bugs/fork_and_exec/failed_exec_turns_close_into_reset.py`.
