# A reload's cost outgrows its connections

This bug is open. It costs CPU time, and no connection.

**How it shows.** A reload took 0.64 and 0.68 s of CPU time with 12,000 idle connections, and 12.8 and 14.0 s with 120,000, in two runs on a busy machine.

**Attempt.** [Slower repeats and a longer queue](../asking-the-peers-agent.md#a-review-of-120000-connections) halved it. We take the rest to be cache misses in the kernel's search for each socket, and have not shown that.

**Test.** `tests/bugs/upgrades/reload_cost_outgrows_connections.py`. It judges CPU time, so the suite runs only its control.
