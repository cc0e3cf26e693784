# A taker read old bytes a second time

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** After a fork, a `system()` and a return to rings, a process that took the socket got 1,000 bytes that had been read
already, and missed the new ones.

**Cause.** The first slot had been left to an idle child and was never given up. The agent answered the taker from the first slot with the
socket's cookie.

**Fix.** A fork ends the process's rings and saves their unread bytes first, and no child maps a channel. See [the
design](../changing-hands.md). So no slot is left to a child.

**Test.** `tests/bugs/passing/taker_gets_old_bytes_again.py`. It no longer demands that the socket returns to rings after `system()`, which it
now never does. It still demands unread ring bytes at the start.
