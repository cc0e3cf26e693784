# A crash report for a departed VM reset nothing

A model found it, as an independent tester of the changes since release 0.3.0, which did not have it.
A migration failed for good with the VM frozen, and `vm remove --crashed` gave its partner no error.

**Cause.** A departed VM was never silenced, since its namespace may be running on another host. Its kernel answered the
keepalives.

**Fix.** The report silences it unless another host has announced it.

**Test.** `tests/bugs/migration/crash_report_for_departed_vm_resets_nothing.py` shows it.
