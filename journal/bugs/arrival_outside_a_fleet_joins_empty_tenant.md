# Outside a fleet, an arrival with no tenant joins the empty one

**Found by.** A model, as what is left of [an earlier bug](arrival_without_tenant_joins_default_tenant.md). Release 0.5.0 has it too.

**Cause.** Only the fleet or a checkpoint tells the new host that the VM had a tenant.

**Not fixed.** We only reasoned. To keep every such arrival alone would take the rings from each VM that has no tenant and migrates by the manual. A mark in the incarnation would be wrong once `vm add` has changed the tenant.

**Test.** `tests/bugs/isolation/arrival_outside_a_fleet_joins_empty_tenant.py`
