# A failover reset connections to the new owner

A model found it, as an independent tester of release 0.3.0. A standby took a dead host's floating address, and its
first clients were reset when that was reported.

**Cause.** Every socket that had last been heard before the death's date was reset unasked, and the date was that of
the report.

**Fix.** [A socket is reset only when its own connection stays silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/crashes/failover_resets_new_owner.py` shows it.
