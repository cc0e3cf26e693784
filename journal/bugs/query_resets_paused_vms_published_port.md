# A query reset the connections to a paused VM's published port

A model found it, as an independent tester of [the queries to a peer's agent](../asking-the-peers-agent.md). Release 0.3.0 did not have it.

**Cause.** The client was masqueraded, so the query did not match the VM's own translation, and its agent called the other end gone.

**Fix.** As for [a VM's masquerade](query_resets_idle_connection_behind_nat.md) and [a sandbox](query_resets_sandboxed_peer.md).

**Test.** `tests/bugs/networks/query_resets_paused_vms_published_port.py` shows it.
