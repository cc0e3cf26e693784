# A move to a host of release 0.3.0 reset a paused VM's connections

A model found it, as an independent tester of the changes since release 0.3.0, which did not have it.
The VM had its orchestrator's own incarnation, and stayed paused for 2.5 s after it arrived.

**Cause.** This release announces a hash of that number and the name, and 0.3.0 the number itself. So the VM looked like the
next owner after a missing VM, whose connections must answer within 1.1 s.

**Fix.** A plain number that follows a missing VM's hashed or chosen one proves no death. The connections are only
challenged, as in 0.3.0.

**Test.** `tests/bugs/upgrades/move_to_older_host_resets_paused_vm.py` shows it.

The script now makes the same steps with 0.4.0.
