# A write gives EAGAIN just after poll or epoll has found the socket writable

**Found by.** A model, as an independent tester. It is the likely cause of two such writes that were seen earlier, while agents were being killed.

**How it showed.** An echo server with an `SO_SNDBUF` of 2 to 256 KiB met it under `poll` and epoll, in 4 of 4 runs of 30 to 40 s. Servers with default buffers did not.
A level-triggered loop spins until the ACK comes. No byte is lost.

**Cause.** A socket counts as writable whenever its outgoing ring runs. That needs the reader to have read all TCP bytes, but only their ACK frees the kernel's send buffer.
If the ACK is late, a write that finds the ring full spills into a buffer that is still full.

**Fix.** A running ring vouches for room only if the kernel has called the socket writable since it was last written to. A write then succeeds one way or the other.
That costs one `poll` after a spill. Asking the kernel whenever the ring is over half full would have needed no flag, but misses an empty pool.

**Test.** `tests/bugs/epoll/writable_on_ring_then_eagain.py` drops the ACKs by a rule. It showed the bug in 15 of 15 runs.
