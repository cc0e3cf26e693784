# A new fleet port ended the wait for a restore

**Found by.** A tester, a model.

**How it showed.** Between a VM's dump and its `vm remove`, a reload with another port in `fleet.listen` reset the VM's partners.

**Cause.** A new worker claimed the departed VM with its ended process, and not with the time that it had to be restored. That did no harm until the worker had to announce the VM again.

**Fix.** The claim takes that time from the stored record. If the VM is announced again, the time begins anew. [A lost record](lost_files_end_wait_for_restore.md) has its own fix.

**Test.** `tests/bugs/migration/changed_fleet_ends_wait_for_restore.py`
