# A crash while the agent was stopped reset nothing, if the VM's kernel still answered

This is what remained of [a model's find as an independent tester](crash_while_worker_restarts_resets_nothing.md).
Release 0.3.0 did not have it.

**Cause.** The next agent could not date the death, and the namespace may hold the VM's next run, so it silenced nothing. It also
removed the VM, so a later `vm remove --crashed` found none.

**Fix.** The namespace of such a VM stays on record until that report, the next `vm add` or the end of its path. The report then resets
what its programs hold, [unless they are a next run](crash_report_resets_next_run.md). [Without a report](unseen_crash_spares_frozen_programs.md), the processes' ages decide.

**Test.** `tests/bugs/crashes/crash_while_agent_is_stopped_resets_nothing.py`
