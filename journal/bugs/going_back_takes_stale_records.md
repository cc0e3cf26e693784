# Going back to 0.4.0 took records that were out of date

**Found by.** A model, as an independent tester of [the agent's new structure](../breaking-the-new-agent.md). Release 0.4.0 is right.

**How it showed.** The state folder's disk was full, a VM departed, and the host went back to 0.4.0 by a reload. That release had the VM as present.

**Cause.** The export in the state folder had the same stamp as the document that the last worker gave its supervisor. In a tie 0.4.0 believes the
folder.

**Fix.** The export has an earlier stamp than that document.

**Test.** `tests/bugs/upgrades/going_back_takes_stale_records.py`
