# An `exec` after `agent leave` reset a connection

A model found it, as an independent tester of release 0.3.0. A program that had unread ring bytes executed one outside
Nearwire, stalled for 5 s and lost the connection.

**Cause.** `leave` closed the agent's socket in each VM, and hand-backs go through it.

**Fix.** The worker goes on taking those VMs' hand-backs, as it does for a departed VM, until their namespaces go. The
next worker does not know them, so after a reload or a stop such a hand-back still ends in a reset.

**Test.** `tests/bugs/migration/exec_after_leave_resets_connection.py` shows it.
