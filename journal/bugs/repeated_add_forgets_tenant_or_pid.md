# A repeated `vm add` forgot the tenant or the pid

A model found three cases, as an independent tester of [an earlier fix](add_without_tenant_moves_vm.md). In each, the VM's crash then gave no error.

**Cause.** The tenant was not kept for a discovered VM, nor for a request in JSON that had no such field. And a change of tenant removed the
VM's row before its pid and incarnation had been copied.

**Fix.** Unless a request names a tenant, a registered namespace keeps its own. The same run's pid and incarnation are copied first.

**Test.** `tests/bugs/agent/repeated_add_forgets_tenant_or_pid.py`
