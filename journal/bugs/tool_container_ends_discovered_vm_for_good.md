# A short-lived container ended a discovered VM for good

**Found by.** A tester, a model.

**How it showed.** A container that named a tenant and made no VM ran in a discovered namespace. After its deletion the namespace had no VM.

**Cause.** [An earlier fix](discovery_ignores_tenant_of_container_without_vm.md) removed discovery's VM, and discovery looked again only after a container that had a VM.

**Fix.** It looks again after one that had named a tenant too.

**Test.** `tests/bugs/containers/tool_container_ends_discovered_vm_for_good.py`
