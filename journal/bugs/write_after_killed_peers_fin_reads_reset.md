# A write just after a killed peer's FIN turns the end of file into a reset

It is fixed for connections with tickets. [The others](write_behind_fin_without_ticket_reads_reset.md) still have it.

**Found by.** A model, which read it in the code.

**How it shows.** A peer is killed with nothing unread. A write within 8 ms of its FIN goes to the ring, and the next read gives `ECONNRESET`.
TCP loses that write too, but its read gives the end of file. A running agent seals the ring sooner.

**Cause.** The writer finds a FIN and unread bytes, and cannot tell which came first. Had the write come first, an end of file would be false.

**Why it long had no fix.** Only the kernel knows when the FIN came. A write could ask it, at the price of the system call that rings exist to save.
`TCP_INFO` dates the FIN only to a tick of up to 10 ms, which is wider than the window. So the error is the safe answer, and a true one: the
bytes were lost, and TCP gives the same if the peer dies a moment later.

**Test.** `tests/bugs/sockets/write_after_killed_peers_fin_reads_reset.py`

**A later attempt.** A receive timestamp would date the FIN to a nanosecond. We tried `SO_TIMESTAMPNS` on plain TCP: a read of a byte had the stamp, and neither a peek nor a read of the FIN did.
By reasoning only, a robust futex would show the death with no system call, but each thread has one such list, and the C library owns it.

**A built attempt.** We [had every write on rings poll its socket first](../alternatives/remaining-faults/README.md). All eight of the script's reads then gave the end of file.
But Redis's gain over TCP fell from 7.09 (6.65 to 9.03) to 4.98 (4.28 to 5.27), in three rounds of turns on a busy machine. The error is true, and TCP gives it too if the peer dies a moment later, so the poll is not in the product.

**Fix.** The tickets' program already runs when a socket closes, so it now notes when the peer's FIN or reset came, to the nanosecond. A ring has always had the time of its oldest unread write.
If that is the later of the two, the peer did not die on those bytes, and the guest gives what TCP gives: the end of file, and `EPIPE` for the next write. It asks only after a death, so no write pays anything.
The stamp is taken before its write, and the conversion between the clocks errs by 0.2% towards the reset. Before, all four of the script's late writes gave `ECONNRESET`, and now none does.
By reading, a socket with a forked holder can still get the reset, from the mark that a running agent leaves for such holders.
