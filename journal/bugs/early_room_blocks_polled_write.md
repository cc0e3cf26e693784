# A write that followed early room blocked for good

**Found by.** A model, as an independent tester of [showing progress](../showing-progress.md). It is in no release.

**How it showed.** A client wrote 256 KiB by a blocking call whenever `select` called its socket writable, and otherwise read. Its server's writes blocked too. Both hung.

**Cause.** TCP's `POLLOUT` promises a third of the send buffer, and early room promised only 64 KiB.

**Fix.** Room is early only for a socket whose last write was cut short. That program is in the middle of a write, and any room helps it. One that asks before each write
keeps the queue near two thirds, so it never waits for more than its last write to drain.

Early room for non-blocking sockets alone would have left the same hang to loops that write everything. Growing the buffer by the missing third needs a privilege, and has no end.

**Test.** `tests/bugs/sockets/early_room_blocks_polled_write.py`.
