# Discovery displaced a remembered tenant

**Found by.** A tester, a model.

**How it showed.** `db` had the tenant red, and crashed. Discovery registered its next namespace under another name, and `vm add db` then kept discovery's tenant.

**Cause.** `vm add` looked for a grant only if the namespace had no VM.

**Fix.** It also looks if that VM is only discovery's.

**Since then.** This fix has given way to [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/isolation/tenant_is_inferred_from_a_name.py`
