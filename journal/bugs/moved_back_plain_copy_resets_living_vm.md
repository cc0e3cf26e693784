# A plain copy of the state folder that is moved back gets a living VM's connections reset

**Found by.** A model, from the find of an independent tester.

**How it showed.** As in [the case of `cp -a`](moved_back_backup_resets_living_vm.md), with a copy that does not keep the files' times. By
reading, a file system's snapshot does the same, and so does any copy on a file system that has no times of birth.

**Cause.** Such a `fleet.pulse` has the times of one that the agent wrote last.

**Fix.** The pulse is in [the store](../one-store.md), of which a copy of the state folder has only a link.

**Test.** `tests/bugs/agent/moved_back_plain_copy_resets_living_vm.py`
