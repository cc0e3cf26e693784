# An idle connection passed an old firewall rule

**Found by.** Two models, as independent testers.

**How it showed.** A pooled connection had logged in, and stood idle when a rule blocked its port. Five seconds later it sent over 160,000 requests through that rule.
Within one VM it went on for up to 38 s. A connection that had lost its rings to a one-way rule returned to them once its server had pushed three messages.

**Cause.** Rings carried bytes until a probe had failed. A dialler that had not joined its slot was passed over by the probes after a change, and asked for one only as it began to write.
Within one VM it asked for none. A claim never looked at the agent's list of blocked sockets, and took bytes that arrived for a sign that its own would.

**Fix.** After a change, a socket writes to its ring only once TCP has taken a write of its own and had it acknowledged. [The decision](../a-write-proves-the-network.md) has the options.

**Test.** `tests/bugs/networks/idle_connection_passes_old_firewall_rule.py`
