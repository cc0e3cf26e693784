# A write gives EAGAIN just after poll or epoll has found the socket writable

**Found by.** A model, as an independent tester. It is the likely cause of two such writes that were seen earlier, while agents were being killed.

**How it showed.** An echo server with an `SO_SNDBUF` of 2 to 256 KiB met it under `poll` and epoll, in 4 of 4 runs of 30 to 40 s. Servers with default buffers did not.
A level-triggered loop spins until the ACK comes. No byte is lost.

**Cause.** A socket counts as writable whenever its outgoing ring runs. That needs the reader to have read all TCP bytes, but only their ACK frees the kernel's send buffer.
If the ACK is late, a write that finds the ring full spills into a buffer that is still full.

**Fix.** None, and the bug is open. After a spill, a running ring could count only once the kernel has said `POLLOUT` again. That changes the short path of every wait
and the rule by which epoll leaves the kernel unasked, and there was no time to test it.

**Test.** `tests/bugs/record/writable_on_ring_then_eagain.py` drops the ACKs by a rule. It showed the bug in 15 of 15 runs.
