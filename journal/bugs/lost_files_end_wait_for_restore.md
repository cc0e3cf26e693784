# An agent without its files ends the wait for a restore

**Found by.** A tester, a model, together with [a bug that is fixed](changed_fleet_ends_wait_for_restore.md).

**How it shows.** A host is in no fleet. Between a VM's dump and its `vm remove`, the agent restarts from `state.json` alone, and resets the VM's partners.

**Cause.** Only the fleet's record says that the VM was dumped. Without it, the end of its process looks like a death in a migration.

**Fix.** The VM's own record, which `state.json` has too, says when its restore is due. An agent that has lost the fleet's record announces the VM with the time that is left.

**Test.** `tests/bugs/migration/lost_files_end_wait_for_restore.py`
