# A firewall forgot a half-closed stream

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A client shut down its side, and the answer streamed on a ring for longer than conntrack keeps a half-closed entry. The
server's FIN was then dropped, and the client hung.

**Cause.** The agent's probes came too seldom for that shorter time-out.

**Fix.** A half-closed connection uses TCP, whose packets keep the entry. See [the journal of endings](../how-connections-end.md).

**Test.** `tests/bugs/networks/firewall_forgets_half_closed_stream.py`.
