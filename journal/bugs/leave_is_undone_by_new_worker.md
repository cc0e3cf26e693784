# A new worker undid `agent leave`

A model found it, as an independent tester of release 0.3.0. With discovery on, every VM was back on rings after the
next reload or crash of the worker.

**Cause.** `leave` changed only the worker's memory, and each new worker registered what it found.

**Fix.** It is stored with the other adjustments, and `agent leave --undo` ends it. A VM that has departed keeps its
row, so that it cannot come back as a present one.

**Test.** `tests/bugs/agent/leave_is_undone_by_new_worker.py` shows it.
