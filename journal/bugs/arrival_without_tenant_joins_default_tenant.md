# An arrival with no `--tenant` joined the empty tenant

**Found by.** A tester, a model.

**How it showed.** A VM of the tenant red migrated by the manual's five commands. It arrived in the empty tenant with no warning, and shared memory with the VMs there.

**Cause.** The new host had never heard of the VM's tenant, and the manual's command did not give it.

**Fix.** The fleet knows only a hash of that tenant. If it has this run under another tenant, the VM gets `unknown-tenant`, and a warning. [All such VMs share that](arrivals_without_tenant_share_one.md). A host that is in no fleet cannot tell, so the manual now says to give `--tenant`.

**Test.** `tests/bugs/isolation/arrival_without_tenant_joins_default_tenant.py`
