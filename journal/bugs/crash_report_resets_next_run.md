# A late crash report reset the next run

A model found it, as an independent tester of an earlier fix.

**How it showed.** A VM crashed while its agent was stopped, and restarted in the same namespace. The orchestrator's delayed `vm remove
--crashed` and `vm add` then reset the new run's connections.

**Cause.** [The report of an unseen crash](crash_while_agent_is_stopped_resets_nothing.md) reset every socket in the namespace.

**Fix.** It takes effect after 1 s, and not at all if the VM is added meanwhile. It spares processes that started after the crash was found.
Dropping the report altogether would be simpler, but a program that started in the agent's absence and outlived the crash would then hold
its partners for ever.

**Test.** `tests/bugs/crashes/crash_report_resets_next_run.py`
