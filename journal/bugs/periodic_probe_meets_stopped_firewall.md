# A periodic probe meets a stopped firewall

It is open, and is what is left of [the resets in a firewall's restart](probe_resets_idle_connections_in_firewall_restart.md). A model found it while it fixed those.

**Cause.** A periodic probe waits only if the network has changed in the last 2 s. One that comes later meets a port that nobody translates, and draws a reset.

**What was tried.** That wait, which covers an ordinary restart. A longer one would let a firewall elsewhere forget the connection, since the agent cannot know its timeout.

**Not tried.** A connection that has carried no byte since its last probe, and has a change to answer for, needs no more probes. Its next write goes over TCP in any case.
The agent would have to know for each direction whether that write has been made.

**Test.** `tests/bugs/networks/periodic_probe_meets_stopped_firewall.py` shows it, and is marked as open.
