# The plugin hid the operator's tenant at a restart

**Found by.** A tester, a model.

**How it showed.** Under `ctr --cni`, `db` named blue and the operator gave it red. Its next run was in blue.

**Cause.** Since [an earlier fix](reused_sidecar_id_moves_other_vm_to_its_tenant.md), an id that is not random counts only for a container that starts a VM, and the plugin had registered this one already.

**Fix.** It counts if it is that of the VM's first enrolment.

**Since then.** This fix has given way to [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/isolation/containers_tenant_is_inferred.py`
