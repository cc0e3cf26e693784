# A killed peer's end of file was reported after later bytes

It was what remained of [a wider bug](end_of_file_is_reported_out_of_order.md).

**Found by.** A model, by reading its own fix. Another wrote the script.

**How it showed.** One connection ended, and half a second later another got ring bytes. A wait reported the bytes first if that peer was killed, or if it took only one event. No event was lost.

**Cause.** Only a peer that closes stamps its end, and a wait ordered only the events that it returned.

**Fix.** [An end takes its place on the ready list](../ends-on-the-ready-list.md), and `TCP_INFO` dates one that has no stamp.

**What remains.** [That date is coarse](killed_peers_end_is_dated_coarsely.md).

**With the recall.** A peer that is killed in a run sends a reset, and `TCP_INFO` does not date one. The agent now stamps the slot when it hears of the death.

**Test.** `tests/bugs/epoll/killed_peers_end_is_reported_out_of_order.py`
