# poll reports room in a full socket during its hand-back

**Found by.** A model, as an independent tester.

**How it showed.** A socket's send buffer was full, and a ring byte was unread. One thread called `system()`. Another got `POLLOUT`, and its write gave `EAGAIN`.
A blocking write would have waited for room. No byte is lost.

**Cause.** From reading: the agent rebuilds the kernel's socket with an empty send queue, and then refills it. A wait in between passes on the kernel's `POLLOUT`.

**Fix.** During its own hand-back, a process reports room only if the socket had some before. If it had none, and has some afterwards, it gets an edge then.
Another holder that finds room in a socket that is being rebuilt asks again when that is over. Hiding all room would have spent real edges.

**Test.** `tests/bugs/hand_back/poll_reports_room_in_hand_back.py` polls while a tracer holds the agent in its refilling, and showed it in 60 of 60 runs.
As a race it showed in 8 of 15. The write that follows often takes a few kilobytes, since the refilled queue is packed more tightly.
