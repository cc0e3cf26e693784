# A container that returns loses its later tenant

**Found by.** A tester, a model.

**How it showed.** It had the tenant red on one host and blue on the next. Back on the first, it shares memory with nobody.

**Cause.** The first host keeps its grant, and cannot tell whether that or the checkpoint's tenant is the later.

**Not fixed.** No cure has been built. To prefer the checkpoint would let an old backup undo the operator, so the two need an order that holds between hosts.

**Test.** `tests/bugs/isolation/return_loses_later_tenant.py`
