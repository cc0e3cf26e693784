# The drop-in took the host out of its tenant

A model found it, as an independent tester.

**How it showed.** The operator had registered `host` in a named tenant. The next start of a service moved it back, and its connections lost
their rings and their errors.

**Cause.** The drop-in always named the default tenant.

**Fix.** It asks for [the tenant that the VM has](add_without_tenant_moves_vm.md).

**Test.** `tests/bugs/services/drop_in_takes_host_out_of_its_tenant.py`
