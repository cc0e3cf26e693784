# A pod lost a tenant that its member had named too

**Found by.** A tester, a model.

**How it showed.** A member named red, and the operator gave the pod red. After a restart in which another member came first, the pod was in the shared tenant.

**Cause.** Since [an earlier fix](pod_ignores_its_containers_tenant.md), red passed for the pod's default, so no grant was stored.

**Fix.** A pod's grant is stored even if it equals the pod's present default.

**Test.** `tests/bugs/isolation/pinned_pods_tenant_is_lost_at_restart.py`
