# A reload moved a VM by its sidecar's reused id

**Found by.** A tester, a model.

**How it showed.** `web` had the tenant blue, and was joined by a `debug` whose id had once been in red's VM. A reload moved `web` to a tenant of its own.

**Cause.** [An earlier fix](reused_sidecar_id_moves_other_vm_to_its_tenant.md) did not cover a VM that had inherited a tenant.

**Fix.** For a registered VM, an id that is not random counts only if it is the first enrolment's.

**Since then.** This fix has given way to [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/isolation/containers_tenant_is_inferred.py`
