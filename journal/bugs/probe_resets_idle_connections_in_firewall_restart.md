# A probe reset idle connections while a firewall restarted

**Found by.** A model, as an independent tester.

**How it showed.** A firewall that redirected a port was flushed, and loaded again 0.3 s later. All 20 idle connections on rings were reset, where plain TCP kept them.
After a link's flap, a probe also left `ENETUNREACH` on an idle IPv6 socket.

**Cause.** The agent probed every connection within 0.22 s of a change, and so sent into the middle of it.

**Fix.** An idle connection gets no probe after a change, and [its next write asks TCP](../a-write-proves-the-network.md). One that was in use is probed only once the network has been left alone for 0.5 s.
A periodic probe that is due within 2 s of a change waits for the next tour.

**What is left.** A periodic probe can still [meet a firewall that stays down](periodic_probe_meets_stopped_firewall.md) for longer than that. So can the probe of a connection that was in use up to 0.8 s before the change.

**Test.** `tests/bugs/networks/probe_resets_idle_connections_in_firewall_restart.py`
