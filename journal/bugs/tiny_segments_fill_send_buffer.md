# Tiny segments filled a send buffer

**Found by.** A model, in a test of two ends that each send a byte and then read one.

**How it showed.** About one connection in 70 got `EAGAIN` near its 180th byte.

**Cause.** One direction stayed on TCP, since its reader was always a byte behind. The replies went by ring and carried no acknowledgement, and `TCP_QUICKACK` sends none while the queue has a byte.
So hundreds of segments waited for a delayed acknowledgement, and their overhead filled the buffer.

**Fix.** A write that is refused while its buffer holds under a sixteenth of its size in bytes doubles that buffer, up to 2 MiB. In 861 connections none was then refused.

**What is left.** By reading, such a writer still waits for each delayed acknowledgement when its congestion window is full. A buffer that the program has sized, or that is at the limit for a process without privilege, can still fill.
A reply over TCP now and then would cure all three, but needs a count in the reader.

**Test.** `test_tiny_segments_that_no_reply_acknowledges_leave_room` in `tests/programs/test_bulk.py`, which failed in two runs of two before the fix. The same programs as a bug script never showed it, and we did not find out why.
