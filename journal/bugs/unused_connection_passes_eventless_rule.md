# An unused connection passed a block that gave no event

**Found by.** A model, as an independent tester.

**How it showed.** A pool's connections stood unused while a firewall in another namespace came to drop their port. Their first requests went by ring, however old that rule was.

**Cause.** Nobody probes a connection until its dialler has a slot. And a handshake or a write of any age counted as [proof of the network](../a-write-proves-the-network.md), if no change had been heard since.

**Fix.** As a socket takes a slot, that proof must be under 5 s old. Otherwise its next write goes over TCP. So a pooled connection that waits longer for its first request sends that one over TCP.

**What is left.** A block within those 5 s is found by the periodic probe, and so up to 5 s later than for other connections. A shorter time would cost more pools their first request's ring.

**Test.** `tests/bugs/networks/unused_connection_passes_eventless_rule.py`
