# A half-closed connection's late reset reads as an end of file, if the agent misses the dump

This bug is open. It is what is left of [a late reset](late_reset_in_unseen_dump_reads_as_eof.md).

**Found by.** A model, while it fixed that bug.

**Cause.** A socket that has sent its FIN is closed by the peer's FIN as by a reset, and CRIU restores both alike. So the flag for open sockets proves nothing for it. A connection that is made after the departure has no flag either.

**What we considered.** Flagging it all the same would reset each such connection that ends cleanly in that time, which is the common case.
The tickets' program sees the reset at once, but BPF may not set the option, and only sockets with a ticket have that program's attention.

**Test.** `tests/bugs/migration/half_closed_reset_in_unseen_dump_reads_as_eof.py`, which is expected to fail.
