# A container with the same id elsewhere got the operator's tenant

**Found by.** A model, as a tester of [an earlier fix](tenant_ends_with_namespace.md).

**How it showed.** `vm add --tenant red` isolated `web` in one of containerd's namespaces. A `web` in another was put in red too.

**Cause.** Ids were compared without the runtime's root, which is what tells those namespaces apart.

**Fix.** Only an engine's random id counts without its root.

**Test.** `tests/bugs/isolation/same_id_elsewhere_gets_operators_tenant.py`
