# A late `vm add` reset a living VM

A model found it, as an independent tester of release 0.3.0. A retry of an earlier run's `vm add` replaced the living
run, and was at once taken for a crash.

**Cause.** Nothing checked that `--pid` named a process.

**Fix.** `add` refuses a process that is not running. So does `arrive`, if it would replace a row with another process.

**Test.** `tests/bugs/crashes/repeated_add_with_ended_pid_resets_living_vm.py` shows it.
