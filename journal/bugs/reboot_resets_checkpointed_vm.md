# If a host reboots after a VM was checkpointed there, the VM's partners are reset, long before its time is up

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/fleet.md: a dumped VM's connections are "kept for 15 minutes or the time that it was given, even if its host goes away. Then reset".

**How it shows.** A checkpoint, a reboot (as for a new kernel), and a restore still to come. The partner on another host gets ECONNRESET 1.8 s after
the new agent starts. The script ends the VM's process and link in place of a real dump, after `vm depart --images`.

**Cause.** `Directory::merge` in src/agent/fleet/directory.cpp turns each running record of the host's earlier boot into a death (`kRebooted`), also
one that `is_awaited()`.

**Runs.** The bug showed in each of the tester's runs. Control (the host stays off): kept. Plain TCP sends nothing here, and was not run.

**Fix.** A dumped VM's record no longer depends on its host. A reboot leaves it as it is, and every host counts the VM as missing when its time is up.

**Test.** `tests/bugs/migration/reboot_resets_checkpointed_vm.py`
