# A child that was killed on its last read made its parent's close a reset

**Found by.** A model, from a failure of `test_children_are_killed_at_every_moment_of_a_hand_back[fork]`. Ten copies at once on seven cores
failed once in about 60 runs.

**How it showed.** A forked child was killed as it read, or handed back, the last of a socket's saved bytes. Its parent later closed the
socket with nothing unread, and the peer got `ECONNRESET`.

**Cause.** A socket has reset-on-close while saved bytes are unread. The holder that took the last one said so in the mark, and only then
restored the program's options. If it died in between, the others saw nothing unread, and so nothing to restore.

**Fix.** It restores the options first. A death between the two steps now leaves bytes that the dead holder had read, and that another may
read again.

**Test.** `test_a_close_is_clean_after_a_child_is_killed_at_each_call_of_its_read` in `tests/programs/test_hand_back.py` kills a child at each
system call in turn, and failed at once before the fix.
