# A lost reset stayed lost if the peer's agent was away for over 30 s

**Found by.** A model, by reading [the fix for a new host](arrival_at_new_host_misses_lost_reset.md). It has been shown only in the fleet's simulation.

**Cause.** An agent without its files puts off its query about a connection until it has news of the peer. But an address that is new to it
prompted a look at the connections only within 30 s of its start, or of a doubt about some host.

**Fix.** Those 30 s also begin with each new session with another agent, whose VMs may be far older than the news of them.

**Cost.** For 30 s after any agent's start, each new address in the fleet has the other hosts bring their index of connections up to date, as a death does.

**Test.** `LateNews` in `tests/fleet/second_faults_test.cpp`
