# Outside a fleet, an arrival with no tenant joined the empty one

**Found by.** A model, as what is left of [an earlier bug](arrival_without_tenant_joins_default_tenant.md). Release 0.5.0 has it too.

**Cause.** Only the fleet or a checkpoint told the new host that the VM had a tenant.

**Fix.** The one thing that the manual's commands carry from host to host is the incarnation. So the agent takes its numbers for runs that begin in a tenant from a range of their own,
which starts at 2^52. An arrival with such a number and no known tenant shares with nobody. The number gives no tenant, and only raises the doubt.
A bit at the low end would have put half of 0.5.0's running VMs in doubt, and a longer mark there would have made numbers collide in a large fleet.

Other numbers said nothing, so [a plainer rule](arrival_with_own_number_joins_empty_tenant.md) has replaced the mark.

**Test.** `tests/bugs/isolation/arrival_outside_a_fleet_joins_empty_tenant.py`
