# The agent's probe delayed a reset on loopback

**Found by.** A run on overloaded cores, in which the case `Closing.OnUnreadDataResets` failed once.

**How it showed.** A `poll` just after the peer's `close` did not show the reset yet. Beside six busy loops on three cores, that happened in 19 of 8,100 runs, and in none of
16,200 with `probe_seconds = 0`.

**Cause.** A connection that takes a slot after 10 ms of quiet asks for [a probe](new_hosts_firewall_drops_the_answer.md), in case it has migrated. Only the probed end failed. So
the agent was probably preempted with that socket's lock, and the reset waited in the backlog.

**Fix.** A connection within one VM meets no new firewall, and asks for no such probe. Between VMs the delay is no more than a network's. The periodic probe remains.

**Test.** That case, under load.
