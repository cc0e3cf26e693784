# Removing a pod with a sidecar reset its checkpointed container

**Found by.** A model, as what was left of [an earlier fix](pods_removal_resets_checkpointed_container.md).

**How it showed.** A container was checkpointed while a sidecar ran on, and its pod was removed. After the restore, both ends read `ECONNRESET`.

**Cause.** The VM returns to rings for the sidecar, and nothing then remembered the dump. So the pod's end counted as a crash.

**Fix.** The runtime leaves a note of the dump and its time limit, as it did for one that no agent heard. If the VM ends within that time, the agent has the fleet wait for the rest of it.
The note goes when the container starts or is restored in that namespace.

**Cost.** The fleet judges by address. So in that time the sidecar's partners get an error only from a kernel's FIN or reset. `vm remove --crashed` still resets all.

**Test.** `tests/bugs/migration/sidecars_pod_resets_checkpointed_container.py`
