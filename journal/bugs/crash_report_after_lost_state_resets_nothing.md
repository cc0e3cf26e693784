# A crash report reset nothing after the agent had lost its state

A model found it, as an independent tester.

**How it showed.** A VM with no `--pid` crashed, and the agent started with an empty state folder. `vm remove --crashed` succeeded, and the partner blocked for ever.

**Cause.** The fleet's records have no names, so nothing tied the report to the run that the fleet still had on this host.

**Fix.** A report for an unknown name gives up each unregistered run on this host that has no process, as a VM that vanished in a migration is given up. One that answers keeps its connections. One that is paused just then loses them, which only names in the fleet's records could prevent.

**Test.** `tests/bugs/crashes/crash_report_after_lost_state_resets_nothing.py`
