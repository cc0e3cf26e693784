# A VM that died during an upgrade by restart gave its partner no error

**Found by.** A model, as an independent tester of [the agent's new structure](../breaking-the-new-agent.md). Release 0.4.0 is right.

**How it showed.** The agent of 0.4.0 was stopped, a VM's process ended while its namespace and programs remained, and the new agent started. The
partner's `recv` stayed blocked.

**Cause.** A new supervisor did not import `fleet.pulse`, in case it came from a backup. With no time at which the VM was last seen alive, all its
programs counted as the next run's, and their sockets were spared.

**Fix.** The pulse is imported with the other files.

**Test.** `tests/bugs/upgrades/death_during_upgrade_by_restart_is_unreported.py`
