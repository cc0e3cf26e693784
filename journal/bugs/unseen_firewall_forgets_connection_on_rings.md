# A firewall that no agent can see forgets a connection on rings

A model found it, by reading release 0.3.0. It is open for timeouts of under about 35 s.

**Cause.** Such a connection sends one packet in `probe_seconds`, and the agent shortens that only for the tables that it can
read.

**Why it stays.** The only sign of such a timeout is the answer to a probe that comes too late, and by then the firewall has
forgotten. Every fixed interval has a shorter timeout. [The default](firewall_forgets_slow_heartbeat.md) covers a minute.
[Probes after each change](../rings-obey-the-network.md) do not help, since such a firewall gives no event.

**The attempt.** With a probe each second the script passes. Larkspur's 12,000 connections then cost the agent 0.23 to 0.24 cores, against 0.06 to 0.11, in two rounds at each of two loads on a busy machine.
That is 11 to 14 µs a probe, and about a seventh of what the shop itself used. By calculation a host with 50,000 connections would pay over half a core.
So the default stays, and `probe_seconds` is for those who have such a firewall.

**Test.** `tests/bugs/networks/unseen_firewall_forgets_connection_on_rings.py` shows it, and is marked as open.
