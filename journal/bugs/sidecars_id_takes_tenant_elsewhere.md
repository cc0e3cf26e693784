# A sidecar's id takes its VM's tenant to another namespace

**Found by** a tester, a model, who read the fix for [a tenant from 0.4.0](tenant_from_0_4_0_is_lost_at_restart.md).

**How it shows.** Under containerd, a sidecar is in a VM when the operator gives that a tenant. A later container with the sidecar's id gets that tenant in an unrelated namespace.

**Cause.** A grant lists the sidecars among its holders, and `Orders::inherit` counts any holder's id for a new VM. The fault is older than that fix, which extends it to tenants that were given under 0.4.0.
We kept the fix, since every such tenant was lost at a restart before it.

**At first.** No fix was tried. It has the same root as [an erased tenant](order_beside_reused_sidecar_erases_other_tenant.md).

**Fix.** With [declared tenants](../declared-tenants.md), an id that a user has chosen gives no tenant.

**Test.** `tests/bugs/isolation/sidecars_id_takes_tenant_elsewhere.py`.
