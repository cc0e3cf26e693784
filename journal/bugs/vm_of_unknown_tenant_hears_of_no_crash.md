# A VM of unknown tenant heard of no crash

Release 0.5.0 gave a VM whose tenant was in doubt a tenant of its own. Crash news goes by tenant, so neither it nor its partners got an error.
Its tenant's name now carries the key of the earlier one. See [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/isolation/vm_of_unknown_tenant_hears_of_no_crash.py`
