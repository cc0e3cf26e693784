# An arrival took a namesake's tenant

**Found by.** A model, as a tester of [an earlier fix](tenant_ends_with_namespace.md).

**How it showed.** A VM with no tenant migrated to a host where red's VM of that name had once been removed. It was silently put in red.

**Cause.** That fix took any arrival of the name for the same VM's return.

**Fix.** An arrival inherits by its name only while that VM is still registered here as departed.

**Test.** `tests/bugs/isolation/arrival_takes_stopped_namesakes_tenant.py`
