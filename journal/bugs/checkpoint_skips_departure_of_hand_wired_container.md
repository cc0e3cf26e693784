# A checkpoint skipped the departure of a container that the operator had wired

A tester of the fixes, a model, found it. A container with a tenant and no network was added under another name. Its checkpoint ran CRIU with no departure.

**Cause.** The runtime took [the file with no address](container_without_vm_loses_tenant.md) for the VM.

**Fix.** With such a file it asks the agent which VM has the container's namespace.

**Test.** `tests/bugs/containers/checkpoint_skips_departure_of_hand_wired_container.py`.
