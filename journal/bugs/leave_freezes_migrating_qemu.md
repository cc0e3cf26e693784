# `agent leave` during `vm migrate` leaves the VM paused in QEMU, and `vm arrive` cannot call that off

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/operations.md: `leave` "unregisters every VM that is not migrating", and drops no connection (O10). An uninstall runs it.

**How it shows.** The old QEMU stays in `finish-migrate` and the new one in `inmigrate`. `vm migrate` says to run `vm arrive`, which says that no such
VM is registered.

**Cause.** `Host::leave` in src/agent/daemon/host.cpp removes every machine whatever its stage. QEMU has `pause-before-switchover` set, and nobody
sends `migrate-continue` or `migrate_cancel`.

**Runs.** The bug showed in each of the tester's runs. Control: the VM runs on the new host. Plain TCP does not apply.

**Fix.** `agent leave` spares a VM that has departed or is arriving. An uninstall or `vm remove` first cancels the migration, so that the VM runs on where it was.

**Test.** `tests/bugs/migration/leave_freezes_migrating_qemu.py`
