# An unregistered machine at a dead VM's address was reset

A model found it, as an independent tester of release 0.3.0. Its healthy idle connection was reset at a reload of the
agent.

**Cause.** Its firewall dropped both the pings and the stray SYN that served as a question.

**Fix.** The question is now a keepalive. [A socket is reset only when its own connection stays
silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/crashes/unregistered_new_owner_is_reset.py` shows it.
