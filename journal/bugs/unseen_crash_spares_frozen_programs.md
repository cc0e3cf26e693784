# A crash that nobody saw or reported spared the VM's programs

A model found it, as the other half of [this bug](crash_while_agent_is_stopped_resets_nothing.md). Release 0.3.0 did not have it.

**How it showed.** A VM's `--pid` ended while its agent was stopped, killed or frozen. Its other programs went on answering, so their partners got no error.

**Cause.** Without a date for the death, the agent could not tell the dead run's sockets from a next run's in the same namespace.

**Fix.** It needs only a time at which the VM still lived, and the agent's last pulse is one. A process that is older than that is the dead run's, and
the sockets that only such processes hold are reset. The pulse now goes to the state folder once a second, and at a stop. A copy that was restored
from a backup is known by its time of change, and ignored.

Sockets have no usable age: their cookies and inodes are given out in batches for each core, and a busy one's clocks are all recent.

This replaces the rule that an end counted as seen for 2 s after the last pulse. The test showed that rule resetting a next run's connection.

**What is left.** A process that started after the last pulse cannot be told from a next run, so its partners wait for `vm remove --crashed`.

**Test.** `tests/bugs/crashes/unseen_crash_spares_frozen_programs.py`, also with `killed` and `frozen`.
