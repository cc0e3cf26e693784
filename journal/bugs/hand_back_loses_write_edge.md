# An edge-triggered writer hung after a hand-back

**Found by.** A model, as an independent tester of the changes since 0.3.0. That release has it too.

**How it showed.** A thread waited for `EPOLLOUT|EPOLLET`, and room appeared while another thread had the socket handed back. It never woke.

**Cause.** During a hand-back the guest reported only readability, which spent the kernel's edge.

**Fix.** It passes on the kernel's report of room, unless the socket looks closed at that moment. The kernel raises a new edge after that,
when the agent puts the buffer's size back.

**Test.** `tests/bugs/hand_back/hand_back_loses_write_edge.py`.
