# With no fleet, a reload forgot a migrated VM's name

**Found by.** A model tester.

**How it showed.** After a reload, `vm remove --crashed` succeeded and did nothing. That was the price of [keeping such a VM's connections in a pause](pause_after_migration_without_fleet_resets.md).

**Cause.** The VM's record was stored, but only the worker's memory said which name it had.

**Fix.** The registry [stores its former VMs](commands_differ_from_model.md), for as long as the fleet's records place them on this host.

**Test.** `tests/bugs/migration/reload_forgets_migrated_vms_name.py`
