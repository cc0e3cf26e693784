# A migrated VM was taken for crashed

A model found it, as an independent tester of release 0.3.0. In a migration made as the manual says, every quiet
connection was reset 0.6 s after the source's process ended. With no fleet the busy ones were too.

**Cause.** When a departed VM's process ended, two timers of 0.5 s began. The fleet's would have presumed a death and
asked the VM. The other nearly always came first, and had the registry remove the VM as one whose death had been seen.

**Fix.** That timer is gone. The registry drops the row only after the fleet has its verdict, and the end of a departed
VM's process or container can only make it missing. See [a VM's life](../a-vms-life.md).

**Test.** `tests/bugs/migration/migrated_vm_is_taken_for_crashed.py` shows it.
