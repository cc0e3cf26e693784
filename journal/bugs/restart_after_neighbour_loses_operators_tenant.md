# A container that started after its neighbour lost its tenant

**Found by.** A tester, a model.

**How it showed.** `db` had the tenant red by `vm add`, in a lasting namespace. Another container started there first, and `db` was then in the shared tenant.

**Cause.** The agent looked for grants when a VM was added, and not when a container joined one.

**Fix.** It looks then too, unless the namespace has a tenant from the operator already.

**Test.** `tests/bugs/isolation/restart_after_neighbour_loses_operators_tenant.py`
