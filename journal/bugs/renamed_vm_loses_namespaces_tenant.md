# A VM that was added again under another name fell into the empty tenant

**Found by.** A model that tested the operator's tools.

**How it showed.** After `vm add web --tenant red` and `vm remove web`, `vm add www` for the same namespace shared memory with the empty tenant.

**Cause.** An order counts only for the same name, since a namespace may be used again for a stranger. But nothing put the tenant in doubt.

**Fix.** Such a VM has an unknown tenant, and `vm add` warns.

**Test.** `tests/bugs/isolation/renamed_vm_loses_namespaces_tenant.py`.
