# A killed peer's end of file is dated coarsely

This bug is open. It is what remains of [a wider bug](killed_peers_end_is_reported_out_of_order.md).

**Found by.** A model, by reading its own fix.

**How it shows.** A peer is killed, and another connection gets ring bytes at once. A wait that begins after both reports the bytes first. No event is lost.

**Cause.** `TCP_INFO` gives a segment's age in ticks of up to 10 ms, and the guest takes the latest time that this allows.

**Why it stays.** [No finer date exists](../ends-on-the-ready-list.md#dating-a-killed-peers-end).

**Test.** `tests/bugs/epoll/killed_peers_end_is_dated_coarsely.py`
