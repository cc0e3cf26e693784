# A container that returns loses its later tenant

**Found by.** A tester, a model.

**How it showed.** It had the tenant red on one host and blue on the next. Back on the first, it shares memory with nobody.

**Cause.** The first host keeps its grant, and cannot tell whether that or the checkpoint's tenant is the later.

**Fix.** To prefer the checkpoint would let an old backup undo the operator. So each grant has a stamp, which travels with the checkpoint. It is the time of day, or else just above the container's last stamp.
A checkpoint with a later stamp replaces the grant. Any other conflict still gives a tenant of its own.

**Since then.** The first form of [declared tenants](../declared-tenants.md) brought this back. The stamp is now a declaration's serial.

**Test.** `tests/bugs/isolation/return_loses_later_tenant.py`
