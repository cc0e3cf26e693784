# A replica from 0.4.0 gets a tenant of its own

**Found by.** A tester, a model, found it.

**How it shows.** Under 0.4.0 and containerd, two containers ask for the name `web`, and the operator gives the first the tenant red. After the upgrade, the second is restarted. It leaves the default tenant for one of its own, so its connections stay on TCP. The same happens with no upgrade. Under Podman it keeps its tenant.

**Cause.** By our reading, `Orders::inherit` honours a replica's exemption only if its id is random, and so takes this one for the first container's namesake. A grant from 0.4.0 has had that effect since [it names its containers](tenant_from_0_4_0_is_lost_at_restart.md).

**At first.** It was found late, and we tried no fix.

**Fix.** With [declared tenants](../declared-tenants.md), a replica's id records the tenant that it had, whether that id is random or not.

**Test.** `tests/bugs/upgrades/replica_from_0_4_0_gets_tenant_of_its_own.py`
