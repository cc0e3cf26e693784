# An `exec` after `vm remove` and a reload reset a connection

A model found it, as an independent tester of [an earlier fix](exec_after_remove_resets_connection.md).

**Cause.** The door for a removed VM's hand-backs was not stored, so a new worker did not open it.

**Fix.** Its record is stored with the ids of the processes that it waits for.

A VM that is removed while it is departed still gets no door, since as a rule it has left. The agent would otherwise hold the namespace of every
VM that has migrated away, for as long as its programs run. If such a VM runs on with no host, it is as if the agent had stopped.

**Test.** `tests/bugs/migration/exec_after_remove_and_reload_resets_connection.py`
