# A crash during a worker's restart reset nothing

A model found it, as an independent tester of the changes since release 0.3.0, which did not have it.
A frozen VM's `--pid` was killed as the worker was replaced, and its partner never got an error.

**Cause.** Only an end that the agent saw as it happened silenced the VM, whose kernel answered the keepalives.

**Fix.** Each worker leaves its pulse in the supervisor's memfd. The next one silences
[the processes that are older than that](unseen_crash_spares_frozen_programs.md).

**Test.** `tests/bugs/crashes/crash_while_worker_restarts_resets_nothing.py` shows it.
