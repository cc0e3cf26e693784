# An `exec` after `vm remove` was reset if the program had been idle since its VM arrived

**Found by.** A tester, a model.

**How it showed.** A program with unread ring bytes migrated, and made no socket call. Its VM was removed and ran on. The program then executed one outside Nearwire, which waited 5 s and read `ECONNRESET`.

**Cause.** A removed VM keeps its door for hand-backs while [the guests that the agent knows of](exec_after_remove_of_idle_vm_resets_connection.md) live. An arriving VM is not surveyed, so the agent knew of none.

**Fix.** When a VM that arrived from another host is removed, it keeps that door for all its processes.

**Cost.** Such a removal lists the machine's processes once.

**Test.** `tests/bugs/migration/exec_after_remove_of_arrived_vm_resets.py`
