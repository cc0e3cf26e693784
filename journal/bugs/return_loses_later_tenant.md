# A container that returns loses its later tenant

**Found by.** A tester, a model.

**How it showed.** It had the tenant red on one host and blue on the next. Back on the first, it shares memory with nobody.

**Cause.** The first host keeps its grant, and cannot tell whether that or the checkpoint's tenant is the later.

**Fix.** To prefer the checkpoint would let an old backup undo the operator. So each grant has a stamp, which travels with the checkpoint. It is the time of day, or else just above the container's last stamp.
A checkpoint with a later stamp replaces the grant. Any other conflict still gives a tenant of its own.

**Since then.** This fix has given way to [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/isolation/containers_tenant_is_inferred.py`
