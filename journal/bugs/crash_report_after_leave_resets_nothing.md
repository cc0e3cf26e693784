# A crash report after a leave reset nothing

A model found it, as an independent tester.

**How it showed.** After `agent leave`, `vm remove --crashed` succeeded, and the VM's partner on another host blocked for ever.

**Cause.** The crash monitor had forgotten the VM's name, and the fleet had it as removed.

**Fix.** The registry keeps each released VM's record by name. A report turns its addresses from removed to dead, unless another run or host has them by then. A new worker knows only those whose records are still stored, which ends with the namespace.

**Test.** `tests/bugs/crashes/crash_report_after_leave_resets_nothing.py`
