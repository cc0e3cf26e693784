# A plain copy of the state folder that is moved back gets a living VM's connections reset

**Found by.** A model, from the find of an independent tester.

**How it showed.** As in [the case of `cp -a`](moved_back_backup_resets_living_vm.md), with a copy that does not keep the files' times. By
reading, a file system's snapshot does the same, and so does any copy on a file system that has no times of birth.

**Cause.** Such a `fleet.pulse` has the times of one that the agent wrote last.

**Fix.** None yet. A snapshot cannot be told from the original by anything in the folder, so the pulse needs a second copy outside it.
Restore with `cp`, not `mv`, or start with an empty folder and add the VMs again.

**Test.** `tests/bugs/fleet/moved_back_plain_copy_resets_living_vm.py`
