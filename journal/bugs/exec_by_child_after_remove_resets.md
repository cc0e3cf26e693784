# A daemon's exec is reset after `vm remove`

A model found it in 0.4.0, as an independent tester.

**How it showed.** After a plain `vm remove`, a command outside Nearwire gets `ECONNRESET` for unread ring bytes if a forked child executes it and the parent has exited.

**Cause, as read.** The agent shuts the removed VM's door for hand-backs when the last process that it knew has ended.

**Fix.** The agent also waits for the children that those processes had at the removal. When the last has ended, it looks for processes that were born in the VM since.
A child whose parent had ended before the removal, and which has never called the agent, was [found later](exec_by_orphan_after_remove_resets.md).

**Test.** `tests/bugs/fork_and_exec/exec_by_child_after_remove_resets.py`
