# An arrival whose number says nothing joins the empty tenant

This bug is open. It is what [a built cure](arrival_outside_a_fleet_joins_empty_tenant.md) leaves.

**Cause.** An orchestrator's own incarnation has no mark, and nor has one that is older than the VM's tenant, or one from 0.5.0.

**Why it stays.** These two further steps were only reasoned.

- Every arrival that names no tenant could be kept alone. But hosts are in no fleet by default, so each VM without tenants that migrates by the manual would lose its rings.
  The harm that it would prevent is smaller, since two VMs share memory only for a connection that the kernel has already made between them.
- A change of tenant could renew the number. An orchestrator that kept the first one would then announce another run, and the fleet would reset the VM's connections.

**Test.** `tests/bugs/isolation/arrival_with_own_number_joins_empty_tenant.py`, which is expected to fail.
