# Hidden or detached tickets stopped all recalls

**Found by.** A model, as tester. Release 0.5.0 has no tickets.

**How it showed.** Another vendor's `getsockopt` program hid the tickets' answers, or other software detached them. A command that inherited a socket then waited for its bytes until the writer's next call, and a migration was confirmed with bytes owed.

**Cause.** The agent proves a borrowed socket by the names in its ticket. With no names it took the socket for another, and the recall for needless.

**Fix.** A socket with the right cookie, a slot's mark and no name counts as withheld. The agent tries again, holds up the departure, and rouses the writer so that its guest makes the recall.
We did not trust the cookie alone, since the other side can write any cookie into a slot. A mark that names the slot would be a proof, but costs every connection a system call.
By reading, a writer that sleeps in a call which cannot be repeated is not roused, so its bytes still wait for its next call.

**Test.** `tests/bugs/networks/detached_tickets_stop_recalls.py`
