# A tenant that was given under 0.4.0 is lost at a restart

**Found by.** A tester, a model.

**How it showed.** A container got the tenant red by `vm add` under 0.4.0. It kept that through the upgrade, and was in the shared tenant after its next restart, as under 0.4.0 itself.

**Cause.** That release's record has no enrolments after such an `add`, so the grant has no id.

**Fix.** The agent that converts the record notes the grant again when the containers' files give that VM its enrolments. A replica that runs beside it under a numbered name keeps its own tenant under podman, though [not under containerd](replica_from_0_4_0_gets_tenant_of_its_own.md). The agent remembers those VMs in memory only, so by our reading an agent that ends between the two steps leaves the grant with no id.

**Test.** `tests/bugs/upgrades/tenant_from_0_4_0_is_lost_at_restart.py`
