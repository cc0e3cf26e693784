# A daemon's exec is reset after `vm remove`

A model found it in 0.4.0, as an independent tester.

**How it shows.** After a plain `vm remove`, a command outside Nearwire gets `ECONNRESET` for unread ring bytes if a forked child executes it and the parent has exited.

**Cause, as read.** The agent shuts the removed VM's door for hand-backs when the last process that it knew has ended.

**Fix.** It is open, and none has been tried yet.

**Test.** `tests/bugs/fork_and_exec/exec_by_child_after_remove_resets.py`
