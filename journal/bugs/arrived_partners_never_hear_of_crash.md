# Partners that had arrived with no tenant never heard of a crash

**Found by.** A tester, a model.

**How it showed.** Two connected VMs of one tenant both arrived with no `--tenant`. One crashed, and the other's read never ended.

**Cause.** [An earlier fix](arrival_without_tenant_joins_default_tenant.md) gave each a tenant of its own, and crash news goes by tenant.

**Fix.** All such arrivals get one tenant, on every host.

**Test.** `tests/bugs/crashes/arrived_partners_never_hear_of_crash.py`
