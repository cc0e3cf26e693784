# Discovery ignored the tenant of a container with no VM

**Found by.** A tester, a model.

**How it showed.** Two containers named different tenants, and got their addresses after their starts. Both stayed in discovery's tenant, and shared memory.

**Cause.** Discovery had registered each namespace first, and a container with no address makes no VM to replace that.

**Fix.** The agent removes discovery's VM when it hears of such a choice. The container stays on TCP until `vm add`.

**Test.** `tests/bugs/isolation/discovery_ignores_tenant_of_container_without_vm.py`
