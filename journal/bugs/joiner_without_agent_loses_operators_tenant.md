# A container that joined with no agent lost its tenant

**Found by.** A tester, a model.

**How it showed.** `db` had the tenant red by `vm add`, and joined a neighbour's namespace while no agent ran. It stayed in the shared tenant.

**Cause.** The next agent stored the order, and left the VM's tenant.

**Fix.** It gives the VM that tenant.

**Test.** `tests/bugs/isolation/joiner_without_agent_loses_operators_tenant.py`
