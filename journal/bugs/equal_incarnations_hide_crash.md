# Equal incarnations hid a crash

A model found it, as an independent tester of release 0.3.0. An orchestrator numbered each VM's runs from 1. A standby
took a dead VM's address, and passed for that VM after a migration, so idle partners got no error.

**Cause.** The fleet tells an address's owners apart by the incarnation alone.

**Fix.** For a number that the operator chose, the fleet gets a hash of the number and the VM's name. A row of 0.3.0
keeps its plain number, and so does a VM that arrives with one on record. A VM that moves to a host of 0.3.0 looks like
a new owner of its addresses there, so its connections are asked whether they live.

**Test.** `tests/bugs/crashes/equal_incarnations_hide_crash.py` shows it.
