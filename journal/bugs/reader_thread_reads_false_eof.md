# A reader thread read a false end of file

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** One thread waited in `recv` from the start while another uploaded. The server died on unread ring bytes, and
the read gave an end of file. No call ever failed.

**Cause.** The read went to sleep in the kernel before the socket had a slot. Neither the direct path nor the slow path
judged a 0 from such a read.

**Fix.** Both now do, if the socket has written to a ring meanwhile. See [the journal of endings](../how-connections-end.md).

**Test.** `tests/bugs/sockets/reader_thread_reads_false_eof.py`, and the differential case `Ending.ReachesAReadThatBeganBeforeTheRings`.
