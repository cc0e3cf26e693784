# A read gives fewer bytes than a peek has just shown

**Found by.** An outside soak of [the recall](../an-independent-check-of-the-recall.md), once in 17,160 ends, with no fault nearby.

**How it showed.** A reader peeked, and then read as many bytes with `MSG_DONTWAIT`. It got fewer. On TCP, bytes that a peek has shown stay until they are read.
No byte is lost, and the rest come with later reads.

**Cause.** The writer recalled its ring between the two calls, as it does at a spill or a shutdown. A read waits a moment for the first recalled bytes, and then takes what has arrived.

**Fix.** A peek or `FIONREAD` notes how far in the ring it has shown. The first read after a recall waits until the kernel has that much, and the socket keeps its slot for it.
A read that may block waits for as long as bytes keep coming. Any other waits within its channel's ration of about 50 ms a second, so that no peer can stall an event loop.

To wait for every recalled byte would need no note. We did not build that, since each spill would then hold its reader up.

**What is left.** By reading, a read can still be short if the bytes exceed the receive window, if it must not block and the link is slow, or if a migration has parted the two ends.

**Test.** `tests/bugs/sockets/read_gives_less_than_peek_showed.py`.
