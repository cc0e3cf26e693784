# A program outside Nearwire cannot lock a socket that has marks

This bug is open.

**Found by.** A model, as what was left of [the first fix](lockf_on_socket_hangs.md).

**How it shows.** A helper with no guest inherits a connection that had unread ring bytes. Its `lockf` on the whole socket waits, or fails if it
may not wait.

**Cause.** Marks are locks, and a length of 0 covers every offset. Only a guest can clip that.

**Why it stays.** The mark that says that no saved byte is left must stay until every other holder has seen it, and a socket that has changed
hands cannot count its holders. Without it an idle holder would read its copy again. A lock on the first bytes alone works.

Each holder of a copy also has a mark of its own, so the last could seem able to clean up. But a newborn child and a wrapper in a queue have the bytes and no such mark,
and they would read them twice.

**Test.** `tests/bugs/passing/outside_lockf_waits_for_marks.py`, which is expected to fail.

**Since [the recall](../recall.md).** A sole holder leaves no mark. A socket that forked holders have shared still has one, and the script shows that.

**Attempt.** We asked whether the recall still needs a holder's mark, and [built a fork that sets none](../alternatives/remaining-faults/README.md). The socket then counts as handed on, and only the kernel's count of
references brings its rings back. The script passed, and so did five of six scripts about forks. But the mark is also how a child finds the holder whose ring it waits for, and learns that this has died.
With the agent frozen, a child of `test_idle_child.py` waited for over 15 s, and in `half_closed_writers_child_reads_reset` it stayed silent. Both pass with the marks, so they stay.
