# An arrival whose number said nothing joined the empty tenant

**Found by.** A model, as what [an earlier cure](arrival_outside_a_fleet_joins_empty_tenant.md) left.

**Cause.** That cure marked the incarnations of runs that began in a tenant. An orchestrator's own number has no mark, and nor has one that is older than the VM's tenant.
The root was that a missing `--tenant` could mean two things: that the VM has none, or that the operator forgot it.

**Fix.** An arrival says its tenant, also the empty one, or it shares memory with nobody. The mark is gone. A checkpoint says whether the VM had a tenant, so `--images` needs no option.
The lab, the runtimes and QEMU's moves sent the tenant already.

**The price.** A script that follows 0.5.0's manual now gets a warning and TCP until it adds `--tenant ''`. An earlier entry refused the cure for that reason, but one word in a script is cheaper than a rule that depends on where a number came from.

**Not kept.** The fleet could vouch for the empty tenant, since it has each run's key. But a VM that is alone has the empty tenant's key too, so that it hears of crashes, and its second move would have put it among strangers.

**Test.** `tests/bugs/isolation/arrival_with_own_number_joins_empty_tenant.py`
