# A reload undid `agent leave` for containers

A model found it, as an independent tester of release 0.3.0. Each running container was registered again.

**Cause.** `leave` changed only the worker's memory, and each new worker registered what it found.

**Fix.** It is stored with the other adjustments, and `agent leave --undo` ends it. A VM that has departed keeps its
row, so that it cannot come back as a present one.

**Test.** `tests/bugs/containers/agent_leave_is_undone_by_a_reload.py` shows it.
