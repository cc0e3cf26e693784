# A partly bad buffer was partly sent

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** With a small `SO_SNDBUF`, a send of 4,097 bytes whose last byte was unreadable sent the first part.
TCP gives `EFAULT` and sends nothing.

**Cause.** The ring took the write in short records, and the first was committed before the bad byte was reached.

**Fix.** A write of several records first reads one byte of each page in its first 32 KiB, which is about what the
kernel copies at once. If that fails, the kernel gets the whole call.

**Test.** `tests/bugs/sockets/partly_bad_buffer_is_partly_sent.sh`.
