# poll reported bytes that had been read, beside a hand-back

**Found by.** A model, as an independent tester.

**How it showed.** One thread called `system()`, whose command inherited a socket with an unread ring byte. Another read that byte. Its next `poll` said `POLLIN` again,
so a blocking read would have hung.

**Cause.** A socket counted as readable for all of a hand-back, and whenever another thread had its turn while it had saved bytes. But a reader can take the bytes
just before the hand-back gets its turns, or just after it ends them.

**Fix.** The thread that reads or hands back the last saved byte notes that in the socket, within its turn. From then on a wait goes by the kernel's answer.

**Cost.** One store at that byte, and one load in a wait on a socket that has saved bytes.

**What is left.** By the code, the false report can still come once another process has read the last of the bytes.

**Test.** `tests/bugs/hand_back/poll_reports_bytes_after_hand_back.py` failed in 3 of 3 runs before the fix, and passed 15 in a row with it.
