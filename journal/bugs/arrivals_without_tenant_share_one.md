# VMs that arrive with no tenant share one

**Found by.** A model, as what is left of [an earlier bug](arrival_without_tenant_joins_default_tenant.md).

**How it shows.** VMs of red and blue both arrive with no `--tenant`. Each gets a warning, and both are in `unknown-tenant`.

**Cause.** The fleet knows only a hash of the tenant's name.

**At first.** We built a tenant of its own for each, and [partners then missed each other's crashes](arrived_partners_never_hear_of_crash.md). A name that stands for the hash in the fleet should cure both, and was not built.

**Fix.** That name is now built: see [declared tenants](../declared-tenants.md).

**Test.** `tests/bugs/isolation/arrivals_without_tenant_share_one.py`
