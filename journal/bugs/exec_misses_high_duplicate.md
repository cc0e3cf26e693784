# A high descriptor read past the unread bytes after exec

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A socket had descriptors 9 and 3000 at an `exec`. The next program read the high one, and got only the later bytes and a
clean EOF.

**Cause.** The bytes went in a parcel, and the next guest stopped looking for descriptors at the first block of 1,024 with no socket.

**Fix.** Unread bytes are always handed back at `exec`. If no agent does that, a wrapper takes the place of each of the socket's
descriptors, which a guest opens and which fails any other read. See [the design](../changing-hands.md).

**Test.** `tests/bugs/fork_and_exec/exec_misses_high_duplicate.py`.
