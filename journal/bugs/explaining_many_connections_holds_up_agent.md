# Explaining many connections held up the agent

A model, as an independent tester, twice saw the supervisor kill a healthy worker while 90,000 connections were pairing and `status` ran.

**Cause.** To say why a connection is on TCP, the main thread may look its other end up in the kernel. Nothing bounded those lookups. That is the
likely cause of the two kills, which were not repeated.

**Fix.** One count of a VM makes 2,048 at most. Further connections get the reason that their own end gives.

**Test.** `tests/bugs/monitoring/explaining_many_connections_holds_up_agent.py` counts the lookups.
