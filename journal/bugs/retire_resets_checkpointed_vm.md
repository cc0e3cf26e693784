# `fleet retire` resets the connections to a VM that was checkpointed on that host and awaits its restore

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/fleet.md: a dumped VM's connections are "kept for 15 minutes or the time that it was given, even if its host goes away. Then reset".

**How it shows.** The host is emptied, stopped and retired, as the manual says. The partner gets ECONNRESET 1.4 s later. The script ends the VM's
process and link in place of a real dump, after `vm depart --images`.

**Cause.** `Node::retire` in src/agent/fleet/hosts.cpp marks every running record of the host as dead, also those that are `is_awaited()`.

**Runs.** The bug showed in each of the tester's runs. Control (not retired): kept. Plain TCP sends nothing here, and was not run.

**Fix.** `fleet retire` leaves the records of dumped VMs, and every host keeps their time. The retiring host does not take them over, since its own containers of the default tenant would then hear nothing of them.

**Test.** `tests/bugs/migration/retire_resets_checkpointed_vm.py`
