# An agent that has lost `/run/nearwire/live` gets its namespaces back from `state.json`, but no VM under QEMU

**Found by.** A model, as an independent tester of the operator's tools.

**Promise.** docs/agent.md: "If that is lost, a restarted agent reads state.json". A7, A13.

**How it shows.** After a stop, the deletion of the store and a start, `status` has the namespace and lacks the QEMU VM.

**Cause.** src/agent/qemu/machines.cpp keeps its own table, `machines`, which `document_of` in src/agent/daemon/store.cpp does not export.

**Runs.** The bug showed in each of the tester's runs. Control: both VMs. Plain TCP does not apply.

**Fix.** The records of such VMs are rows of the agent's one table, and so are exported with the rest.

**Test.** `tests/bugs/agent/lost_store_forgets_qemu_vms.py`
