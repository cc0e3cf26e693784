# A firewall that has lost its table drops an answer that spills

This bug is open.

**Found by.** A model, as an independent tester. It is what is left of [an earlier fix](probe_comes_from_the_server.md).

**How it shows.** A firewall's table is flushed while a connection is on rings. What the server then sends over TCP is dropped until the agent's next probe.
A lost translation draws a reset for it.

**Cause.** The client's request went by ring, so the firewall could not pick the connection up again.

**Why it stays.** The agent could listen for conntrack's events, but only in the tables that it knows of, and the kernel would then make an event for every
connection that ends there. A probe before each of the server's writes over TCP would have every spill wait for the agent. A shorter `probe_seconds` shortens the stall.

**Test.** `tests/bugs/record/flushed_firewall_drops_the_answer.py`, which is expected to fail.
