# An old `discovery.tenant` stuck to a name

**Found by.** A model, as a tester of [an earlier fix](add_after_removal_forgets_discovered_tenant.md).

**How it showed.** After that setting had changed, a new namespace was not discovered if an earlier one of its name had had a `vm add`.

**Cause.** That fix made a lasting grant of a tenant that was only taken over from discovery.

**Fix.** Such a tenant stays with the namespace. Only one that the operator has named goes with the name.

**Test.** `tests/bugs/agent/old_discovery_tenant_keeps_vm_out.py`
