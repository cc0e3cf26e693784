# With no fleet, a reported crash in a migration gave no error

A model found it, as an independent tester of [an earlier fix](pause_after_migration_without_fleet_resets.md). No release had it.

**Cause.** The dead VM's kernel answered for over 1.4 s, so it counted as migrated. It had been removed when its process ended, and `vm remove --crashed` found nothing.

**Fix.** The worker remembers the name, and the report makes that VM's record a death. A new worker does not know the name.

**Test.** `tests/bugs/migration/reported_crash_in_migration_gives_no_error.py`
