# With no fleet, a pause after a migration reset the VM's connections

A model found it, as an independent tester. Release 0.3.0 resets them with no pause.

**Cause.** The VM's process at the source ended before `vm remove`, so the VM counted as missing until some host announced it. With no fleet none can, and for an hour
it had to answer for itself.

**Fix.** A missing VM that is still heard 1.4 s later counts as a machine outside Nearwire, if its old host knows no other. In a fleet it does after 60 s, as one that was removed does.

**Test.** `tests/bugs/fleet/pause_after_migration_without_fleet_resets.py`
