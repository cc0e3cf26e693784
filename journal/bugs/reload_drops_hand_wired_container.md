# A reload dropped a container that the operator had wired

A tester of the fixes, a model, found it. A container with a tenant and no network was given a link, and added with no `--tenant`. A reload silently removed its VM.

**Cause.** Such a container [now has a file with no address](container_without_vm_loses_tenant.md). The agent removed the VM so that the file would add it again with its tenant, and then skipped the file.

**Fix.** The agent gives the VM the file's tenant, and keeps its addresses.

**Test.** `tests/bugs/containers/reload_drops_hand_wired_container.py`.
