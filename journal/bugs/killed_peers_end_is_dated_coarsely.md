# A killed peer's end of file is dated coarsely

This bug is open. It is what remains of [a wider bug](killed_peers_end_is_reported_out_of_order.md).

**Found by.** A model, by reading its own fix.

**How it shows.** A peer is killed, and another connection gets ring bytes before the agent has heard of that. A wait that begins after both reports the bytes first. No event is lost.

**Cause.** `TCP_INFO` gives a FIN's age in ticks of up to 10 ms, and none for a reset.

**Attempt.** The agent stamps the dead side's slots as it seals them, and that is in the product. A write that followed the kill at once was then reported second in 30 tries of 30, where the script had shown the bug.
So the script now freezes the agent. With no agent, a peer that is killed in a run has no date at all, where release 0.5.0 had the tick.

**Why the rest stays.** [The kernel has no finer date](../ends-on-the-ready-list.md#dating-a-killed-peers-end). The tickets' program [now takes one](killed_peers_end_is_overtaken.md), so only connections without a ticket have this bug.

**Test.** `tests/bugs/epoll/killed_peers_end_is_dated_coarsely.py`
