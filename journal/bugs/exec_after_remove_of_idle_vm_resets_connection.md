# An `exec` after `vm remove` is still reset if the program was idle

A model that was testing the system found it.

**How it showed.** A program had unread ring bytes and was making no socket call. Its VM's departure was called off, and the VM was later removed and
ran on. The program then executed one outside Nearwire, which waited 5 s and got `ECONNRESET`, although the agent was running. The same happened if
the removal came after a restart of the agent, an upgrade, a change of tenant, or a drain and a reload.

**Promise.** A plain `vm remove` resets no connection.

**Cause.** `Registry::remove` kept the door for hand-backs only for the processes that had a session at that moment. Each of those events ends the
sessions, and an idle program does not call again. [The earlier fix](exec_after_remove_resets_connection.md) covered only a program with a session.

**Fix.** Each VM has a list of its idle guests: the processes whose sessions the agent has dismissed, and those that a survey has found. A guest
leaves the list when it calls. The inode of its bell tells it from a later process or program. A removal keeps the door for these too.

**Cost.** A departure makes one more `statx` for each session, and a survey for each guest. The list holds 2,048 processes. It misses a program that
has made the library move its bell since, a child that was forked since, and the programs of a VM that is removed before its first survey has ended.
A VM that is removed while departed keeps no door, as before.

**What was not done.** A survey at the removal would hold every removed namespace while it ran, and with it the link's name, which a next run may want.

**Test.** `tests/bugs/migration/exec_after_remove_of_idle_vm_resets_connection.py`.
