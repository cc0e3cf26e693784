# A failed reload called a departure off

A model found it, as an independent tester of release 0.3.0. The reload turned discovery off and failed for another
reason. The discovered VM, which had departed, was then back on rings.

**Cause.** The new worker removed the discovered VMs before it had tried the metrics address, and the next one found
them afresh.

**Fix.** A worker binds its addresses before it changes anything, and no setting removes a departed VM's row.

**Test.** `tests/bugs/migration/failed_reload_calls_off_departure.py` shows it.
