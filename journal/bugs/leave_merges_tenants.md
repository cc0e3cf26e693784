# Undoing a leave merged tenants

A model found it, as an independent tester.

**How it showed.** After `agent leave` and `--undo`, `vm add` without `--tenant` put VMs of two tenants in the empty one. Discovery did the same with its own tenant.

**Cause.** Only a registered VM's tenant was kept.

**Fix.** `vm add` also takes the tenant of a released VM, or of [the namespace's order](automatic_registration_undoes_operator.md). Discovery leaves a namespace alone that has been given another tenant.

**Test.** `tests/bugs/isolation/leave_merges_tenants.py`
