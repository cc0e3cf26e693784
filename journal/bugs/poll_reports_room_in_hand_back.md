# poll reports room in a full socket during its hand-back

**Found by.** A model, as an independent tester.

**How it showed.** A socket's send buffer was full, and a ring byte was unread. One thread called `system()`. Another got `POLLOUT`, and its write gave `EAGAIN`.
A blocking write would have waited for room. No byte is lost.

**Cause.** From reading: the agent rebuilds the kernel's socket with an empty send queue, and then refills it. A wait in between passes on the kernel's `POLLOUT`.

**Fix.** None, and the bug is open. Hiding the room for all of a hand-back would spend real edges, and hold up a writer's events while an agent is frozen.
There was no time to test a narrower rule.

**Test.** `tests/bugs/hand_back/poll_reports_room_in_hand_back.py` polls while a tracer holds the agent in its refilling, and showed it in 60 of 60 runs.
As a race it showed in 8 of 15. The write that follows often takes a few kilobytes, since the refilled queue is packed more tightly.
