# With no fleet, a reload forgets a migrated VM's name

Two models found it, as independent testers of [an earlier fix](reported_crash_in_migration_gives_no_error.md). It is open, and is the price of [keeping that VM's connections in a pause](pause_after_migration_without_fleet_resets.md).

**Cause.** The VM's record is stored, but only the worker's memory says which name it had. So after a reload `vm remove --crashed` succeeds and does nothing.

**Why it stays.** The name needs a place in the stored files, which was not built. With a fleet, the VM's new host reports the crash.

**Test.** `tests/bugs/migration/reload_forgets_migrated_vms_name.py` shows it, and is marked as open.
