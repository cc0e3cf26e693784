# Without a ticket, a write behind a killed peer's FIN still gives a reset

This bug is open. It is what remains of [a wider bug](write_after_killed_peers_fin_reads_reset.md), which has the attempts.

**How it shows.** A connection has no ticket, as under QEMU or after a restore. A write within 8 ms of its killed peer's FIN turns the end of file into `ECONNRESET`.

**Cause.** Only the tickets' program dates the FIN closely enough to order it with the write.

**Test.** `tests/bugs/sockets/write_behind_fin_without_ticket_reads_reset.py`
