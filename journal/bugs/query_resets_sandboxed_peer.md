# A query reset the connections to a sandbox's own kernel

A model found it, as an independent tester of [the queries to a peer's agent](../asking-the-peers-agent.md). Release 0.3.0 did
not have it.

**Cause.** The peer's sockets were not in its registered namespace, so its agent always missed them. A pause or some loss then
kept the keepalives from showing that to be wrong.

**Fix.** An agent says that it cannot tell if a link of its VM has no address, or the VM lacks the address in question. It says
nothing while the VM has no carrier. And unless a death at that address is on record, a miss only has a keepalive sent, and the agent resets nothing.

**Test.** `tests/bugs/sandboxes/query_resets_sandboxed_peer.py` shows it.
