# With no fleet, a pause after a migration reset the VM's connections

A model found it, as an independent tester. Release 0.3.0 resets them with no pause.

**Cause.** The VM's process at the source ended before `vm remove`, so the VM counted as missing until some host announced it. With no fleet none can, and for an hour
it had to answer for itself.

**Fix.** A missing VM that is still heard 1.4 s later is stored as removed, if its old host has no fleet.

A first fix only changed the ruling on such a VM. A tester showed that a reload in the pause forgot that, which the script now covers, and that it [hid a reported crash](reported_crash_in_migration_gives_no_error.md).

**Test.** `tests/bugs/migration/pause_after_migration_without_fleet_resets.py`
