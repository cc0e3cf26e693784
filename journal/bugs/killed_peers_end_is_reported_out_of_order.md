# A killed peer's end of file is reported after later bytes

This bug is open. It is what remains of [a wider bug](end_of_file_is_reported_out_of_order.md).

**Found by.** A model, by reading its own fix. Another wrote the script.

**How it shows.** One connection ends, and half a second later another gets ring bytes. A wait reports the bytes first if that peer was killed, or if it takes only one event. No event is lost.

**Cause.** Only a peer that closes stamps its end, and a wait orders only the events that it returns.

**Why it stays.** No fix was built. The kernel [does not date a FIN](write_after_killed_peers_fin_reads_reset.md) finely enough, and a small array would need a system call in every wait.

**Test.** `tests/bugs/epoll/killed_peers_end_is_reported_out_of_order.py`
