# An entry in the error queue cuts short a read with MSG_WAITALL

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** A socket had `IP_RECVERR`, and a zero-copy completion that it had not yet collected. A read of 20 bytes with `MSG_WAITALL` returned the 10 that
were in the ring, which a program takes for the end of the stream. Plain TCP waited for the rest.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP.

**Cause.** `is_news_for_read` takes `POLLERR` for a pending error whenever `IP_RECVERR` is on, though the error queue raises it too. `take_queued` then ends a read that has bytes.

**Fix.** On a socket with `SO_ZEROCOPY`, `POLLERR` alone no longer ends a read that has bytes, and the socket keeps its rings. The cost is that a passing ICMP error
does not cut such a read short either, as it would on TCP with `IP_RECVERR`. The next call gets that error. An error that ends the connection still ends the read.

**Test.** `tests/bugs/sockets/error_queue_cuts_waitall_short.py`
