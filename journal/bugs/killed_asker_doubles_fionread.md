# A killed holder's hand-back doubles `FIONREAD`

**Found by.** A model, as an independent tester.

**How it showed.** A forked child was killed while its `exec` had 1,000 unread bytes handed back. The parent's `FIONREAD` then gave 2,000, so a read of that many with `MSG_WAITALL` hung.

**Cause.** The bytes were in the kernel, but the child had not lived to count its copy as read. Only the next read settled that.

**Fix.** `FIONREAD` and `TCP_INFO` settle it as a read does. Beside a living holder's hand-back they may now wait for up to 0.1 s.

**Test.** `tests/bugs/hand_back/killed_asker_doubles_fionread.py`.
