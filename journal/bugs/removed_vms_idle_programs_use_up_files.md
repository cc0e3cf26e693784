# The idle programs of removed VMs use up the agent's files

A model that was testing the system found it. No release had it.

**How it showed.** An agent had a limit of 1,024 files. Three VMs with 350 idle programs each were removed after a reload, and ran on. The agent then
had 1,018 files open, and `vm add` failed with "Too many open files".

**Promise.** One VM gets at most half of the files that others leave, and no VM can starve another.

**Cause.** [The fix for idle programs](exec_after_remove_of_idle_vm_resets_connection.md) opened each one's folder in `/proc` at the removal, and kept it
until the program had ended. It took no more than the VM had room for, but did not count them, so each removed VM had the same room again. A new worker
opened them all once more.

**Fix.** A removed VM keeps only the ids of its idle programs. The agent waits for one program at a time, and opens the next when its turn comes, if it is
still in the VM's namespace. A new worker does the same with all the ids in its records, whose form is unchanged.

**Cost.** An idle program that has moved to another namespace no longer keeps the door open.

**Test.** `tests/bugs/agent/removed_vms_idle_programs_use_up_files.py`.
