# A drain collapsed a busy host

A model found it, as an independent tester.

**How it showed.** A dense host ran at 75% of TCP's peak. After `agent drain`, over 15,000 requests failed in 6 s, and the host did not recover. `agent budget 16MiB` did the same.

**Cause.** Guests were never told. Every connection asked to meet, was declined, and was offered, and the agent examined each offer before it looked at the policy. All channels were also sealed at once.

**Fix.** Guests do not ask for what would be refused, and seals take the time that the host can spare. [The design](../commands-on-a-busy-host.md) has the figures and what is left.

**Test.** `tests/bugs/agent/drain_collapses_busy_host.py` counts the offers after each of four commands. There were 2,400, and now there are none. It also checks that no ring carries a byte once a command has returned.
