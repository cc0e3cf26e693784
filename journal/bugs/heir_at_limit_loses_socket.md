# A wrapper needs more descriptors than its socket

This was fixed by [the recall](../recall.md), and the rest of this entry is older. Only the socket itself is passed.

**Found by.** A model, as a tester of [the fix for half-closed writers' heirs](half_closed_writers_heir_reads_reset.md).

**How it shows.** With the agent frozen, a socket with unread ring bytes is passed to a process that has one or two numbers free. Its reads give `ENOTCONN`.
With three, it gets the bytes, and reads a clean close as `ECONNRESET` if the writer had shut down.

**Cause.** The wrapper takes one number, and holds three descriptors. The kernel drops those for which there is no number.

**What we tried.** The guest now makes room for all three, and [keeps the pipe at any free number](heir_near_limit_reads_reset.md). That cured every count from four up.
The rest is by reasoning. The wrapper must stay open while its socket is taken out, so one free number can never do. A child with a table of its own could open it, but could pass the socket back only through another descriptor.

**Test.** `tests/bugs/passing/heir_at_limit_loses_socket.py`
