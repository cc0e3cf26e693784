# A late `vm arrive` reset a living VM's connections

A model found it, as an independent tester of release 0.3.0. The hypervisor's process at the source ended, `vm arrive`
came 0.8 s later, and the VM's connections were reset although it answered on them.

**Cause.** When a departed VM's process ended, two timers of 0.5 s began. The fleet's would have presumed a death and
asked the VM. The other nearly always came first, and had the registry remove the VM as one whose death had been seen.

**Fix.** That timer is gone. The registry drops the row only after the fleet has its verdict, and the end of a departed
VM's process or container can only make it missing. See [a VM's life](../a-vms-life.md).

**Test.** `tests/bugs/migration/late_arrive_resets_living_vm.py` shows it.
