# A crash report was lost if the namespace was gone

A model found it, as an independent tester of release 0.3.0. A VM crashed and was cleaned up while the agent was
restarting. `vm remove --crashed` succeeded, and its partners waited for ever.

**Cause.** A new worker dropped a VM whose namespace it could not open, and left its addresses on record as running. The
later report then named a VM that nobody knew.

**Fix.** A row leaves only with a verdict. A VM whose namespace has gone has ended, or is missing if it had departed. If
it has a living `--pid`, that process is still watched. See [a VM's life](../a-vms-life.md).

**Test.** `tests/bugs/crashes/crash_report_lost_if_namespace_is_gone.py` shows it.
