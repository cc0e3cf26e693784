# A firewall could forget a connection on rings that plain TCP keeps

A model found it by reading release 0.3.0. The next migration then resets the connection.

**Cause.** There were two. A probe followed a connection's use by up to one interval, so a heartbeat just inside the
firewall's timeout reached the firewall too late. And the default interval of 60 s was no shorter than the 60 s that a
firewall outside the agent's sight may have.

**Fix.** Every connection on rings is probed, used or not, and the default is 30 s. That costs one borrowed socket and two
packets for each connection in each interval. An unseen firewall with a timeout of under about 35 s still needs a lower
`probe_seconds`, since nothing on the host can learn of it.

**Test.** `test_a_firewall_remembers_a_connection_that_rests_on_rings` in `tests/agent/test_agent_networks.py`.
