# A firewall that had lost its table dropped an answer that spilled

**Found by.** A model, as an independent tester. It was what was left of [an earlier fix](probe_comes_from_the_server.md).

**How it showed.** A firewall's table was flushed while a connection was on rings. What the server then sent over TCP was dropped until the agent's next probe.

**Cause.** The client's request went by ring, so the firewall could not pick the connection up again.

**Fix.** The agent keeps an entry of its own, from 127.0.0.1 port 0, in each table that tracks a connection on rings, and renews it twice a second. If it is gone, each connection
behind that table is probed from the end that dialled. The first look finds no entry either, so a flush just after pairing needs no rule of its own.

| Option | Why not |
|---|---|
| Listen for conntrack's events | The kernel would then make one for every connection that ends there |
| Probe before each write over TCP | Every spill would wait for the agent |
| Look up one of the connections' own entries | It goes when that connection does, and a new worker knows none |

**What is left.** A lost translation draws a reset for what is sent in that half second, or in a new worker's first 5 s. A table that the agent cannot read, and entries that are deleted one by one, wait for the next probe as before.

**Since.** conntrack's events have [replaced the agent's entry](../rings-obey-the-network.md), and they also show entries that are deleted one by one.

**Test.** `tests/bugs/networks/flushed_firewall_drops_the_answer.py`
