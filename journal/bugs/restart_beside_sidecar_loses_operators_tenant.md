# A restart beside a sidecar lost the operator's tenant

**Found by.** A developer, a model, while fixing [a sidecar's reused id](sidecar_as_heir_moves_vm_by_reused_id.md).

**How it showed.** Under containerd, `web` had inherited the tenant blue at a restart. It was restarted again while a sidecar held its network, and was in a tenant of its own until the sidecar ended.

**Cause.** Once `web` had gone, no id matched the grant but the VM's name did, so `Orders::inherit` took the VM for a namesake.

**Fix.** A registered VM with an heir keeps the tenant that it has inherited.

**Since then.** This fix has given way to [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/isolation/containers_tenant_is_inferred.py`
