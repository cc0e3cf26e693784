# A query reset an idle connection behind a VM's masquerade

A model found it, as an independent tester of [the queries to a peer's agent](../asking-the-peers-agent.md). Release 0.3.0 did
not have it.

**Cause.** The gateway had forgotten the translation, which the client's next request would have made again. Its agent found no
socket and no translation, and said that the other end was gone. The keepalive that followed drew a reset.

**Fix.** An agent says that it cannot tell, if its VM has ever forwarded a packet. Whether forwarding is switched on would not
do, since containers inherit that from their host.

**Test.** `tests/bugs/networks/query_resets_idle_connection_behind_nat.py` shows it.
