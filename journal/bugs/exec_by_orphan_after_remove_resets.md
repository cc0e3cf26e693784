# An orphan's `exec` was reset after `vm remove`

**Found by.** A tester, a model.

**How it showed.** A forked child had unread ring bytes, and its parent had ended. After `vm remove` it executed a program outside Nearwire, which read `ECONNRESET`. So did any idle program after `agent leave` and a reload.

**Cause.** A removed VM kept its door for hand-backs only for the guests that the agent knew, and for their present children.

**Fix.** A VM that has had a session or another agent keeps that door for all its processes. This replaces the search for children.

**Cost.** Such a removal lists the machine's processes once, on the broker's thread.

**Test.** `tests/bugs/fork_and_exec/exec_by_orphan_after_remove_resets.py`
