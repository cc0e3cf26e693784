# After a reload, nothing ends the wait for an exited VM that is cut off

This bug is open.

**Found by.** A model that tested [the fix for an exited VM's cut](exited_vms_own_cut_loses_tail.md).

**How it shows.** A server exits with 0 on undelivered bytes, its VM is cut off, and the agent is reloaded. Neither a deleted link nor `vm remove --crashed` then resets the readers, who wait for up to three minutes.

**Cause.** By reading: the word that a dead VM delivers outlasts the worker, and the watch that would take it back does not. That gap is older than the fix, which has made it longer.

**What is left to try.** A report of a crash could take the word back, and a successor could resume the watch.

**Test.** `tests/bugs/crashes/reload_forgets_exited_vms_cut.py`, which is expected to fail.
