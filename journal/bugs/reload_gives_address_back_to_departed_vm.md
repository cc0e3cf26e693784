# A reload gave an address back to a departed VM

A model found it, as an independent tester of release 0.3.0. A standby had taken a departed VM's floating address. After
a reload, that VM's end reset the standby's connections.

**Cause.** A new worker claimed every restored VM's addresses, in the order of their names.

**Fix.** A departed VM claims no address that the fleet has as another's.

**Test.** `tests/bugs/migration/reload_gives_address_back_to_departed_vm.py` shows it.
