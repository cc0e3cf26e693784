# A crash while the agent is stopped resets nothing, if the VM's kernel still answers

This is what remains of [a model's find as an independent tester](crash_while_worker_restarts_resets_nothing.md).
Release 0.3.0 did not have it.

**Cause.** The next agent cannot date the death, and the namespace may hold the VM's next run, so it silences nothing. It also
removes the VM, so a later `vm remove --crashed` finds none.

**Not fixed.** A cure could keep the dead VM's namespace on record until such a report or the next `vm add`.

**Test.** `tests/bugs/fleet/crash_while_agent_is_stopped_resets_nothing.py` shows it, and is marked as open.
