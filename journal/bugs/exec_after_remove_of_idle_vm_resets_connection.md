# An `exec` after `vm remove` is still reset if the program was idle

This bug is open. A model that was testing the system found it.

**How it showed.** A program had unread ring bytes and was making no socket call. Its VM's departure was called off, and the VM was later removed and
ran on. The program then executed one outside Nearwire, which waited 5 s and got `ECONNRESET`, although the agent was running. The same happened if
the removal came after a restart of the agent, an upgrade, a change of tenant, or a drain and a reload.

**Promise.** A plain `vm remove` resets no connection.

**Cause.** `Registry::remove` keeps the door for hand-backs only for the processes that have a session at that moment. Each of those events ends the
sessions, and an idle program does not call again. [The earlier fix](exec_after_remove_resets_connection.md) covered only a program with a session.

**A possible cure.** Take the stragglers from a survey of the processes that have a channel mapped.

**Test.** `tests/bugs/operator/exec_after_remove_of_idle_vm_resets_connection.py`, which is expected to fail.
