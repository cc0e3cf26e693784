# A read gives fewer bytes than a peek has just shown

This bug is open.

**Found by.** An outside soak of [the recall](../an-independent-check-of-the-recall.md), once in 17,160 ends, with no fault nearby.

**How it showed.** A reader peeked, and then read as many bytes with `MSG_DONTWAIT`. It got fewer. On TCP, bytes that a peek has shown stay until they are read.
No byte is lost, and the rest come with later reads.

**Cause.** The writer recalled its ring between the two calls, as it does at a spill or a shutdown. A read waits a moment for the first recalled bytes, and then takes what has arrived.

**Fix.** None yet. A read could wait until the kernel has as many as the program has been shown. That cannot help when they exceed the receive window, or the link is slow and the read must not block.

**Test.** `tests/bugs/sockets/read_gives_less_than_peek_showed.py`.
