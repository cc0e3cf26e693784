# An idle child's first read slept on bytes that had come

**Found by.** A model, as an independent tester before release.

**How it showed.** A parent was held up as it grew the socket's receive buffer. Its idle child began a read, which no short request ended.

**Cause.** The guest grows the buffer by raising `SO_RCVLOWAT` for a moment, and the kernel took that mark for the read's.

**Fix.** It puts that growth off while a child is idle.

**Test.** `tests/bugs/fork_and_exec/idle_child_reads_under_raised_low_mark.py`
