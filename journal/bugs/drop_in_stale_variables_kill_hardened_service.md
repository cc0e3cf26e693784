# The last start's variables killed a service whose filter had been tightened

A model found it, as an independent tester of 0.4.0 before its release. After a change to its `SystemCallFilter`, a service with an `ExecStartPre`
of its own died of `SIGSYS` at every start.

**Cause.** The unit's own command ran before the drop-in's step that clears the last start's variables, and so with the old assurance about its filter.
That step was then never reached.

**Fix.** The step is an `ExecCondition`, which systemd runs before every `ExecStartPre`, and whose failure is ignored. A unit's own `ExecCondition`
still comes first.

**Test.** `tests/bugs/services/drop_in_stale_variables_kill_hardened_service.py` shows it.
