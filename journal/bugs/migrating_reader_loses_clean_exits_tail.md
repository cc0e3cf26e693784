# A migrating reader lost the tail of a clean exit

A model found it, as an independent tester of [an earlier fix](departed_partner_hears_nothing_of_death_in_transit.md). Release 0.3.0 fails the script too.

**Cause.** That fix let a departed VM's questions count after any death while it had a carrier, and a blackout need not take the carrier away.

**Fix.** They count only against a VM that has vanished in a migration.

**Test.** `tests/bugs/migration/migrating_reader_loses_clean_exits_tail.py`
