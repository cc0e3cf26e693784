# A cold start of many workers collapsed its host

**Found by.** A model, as tester.

**How it showed.** With 24 workers in each of 110 VMs on four cores, 76% of requests failed, and the host did not recover. TCP served the same load.

**Cause.** Every process sought rings at once, at about 14 ms of CPU time each. A VM's end also had the agent list every VM's sockets again and again.

**Fix.** Processes are let in as idle cores can pay for them, and a census no longer brings on the next. [The entry on cold starts](../cold-starts.md) has the measurements and the price.

**Test.** `agent_intakes`, and two cases of `tests/fleet/census_test.cpp`. They check the rules. No test of the project plays the collapse itself.
