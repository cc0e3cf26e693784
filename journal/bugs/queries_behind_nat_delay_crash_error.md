# Queries about 10,000 translated connections held up a crash's error

A model found it, as an independent tester of [the queries to a peer's agent](../asking-the-peers-agent.md). Release 0.3.0 did
not have it.

**Cause.** Each query was compared with each socket on the server's port, on the thread that also resets that VM's sockets.

**Fix.** The sockets are indexed by their sequence numbers.

**Test.** `tests/bugs/networks/queries_behind_nat_delay_crash_error.py` shows it.
