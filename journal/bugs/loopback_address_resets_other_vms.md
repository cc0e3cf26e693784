# A loopback address reset other VMs' connections

A model found it, as an independent tester of release 0.3.0. A VM was registered with 127.0.0.1 among its addresses. Its
crash reset the loopback connections inside other VMs.

**Cause.** Any address was announced to the fleet.

**Fix.** Loopback addresses are accepted and left out, so that commands and rows which have them still work.

**Test.** `tests/bugs/crashes/loopback_address_resets_other_vms.py` shows it.
