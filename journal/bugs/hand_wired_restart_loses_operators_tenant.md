# A hand-wired container lost the operator's tenant at a restart

**Found by.** A tester, a model.

**How it showed.** It named red, and the operator gave it green. After a restart, `vm add` put it in red.

**Cause.** Since [an earlier fix](hand_wired_containers_of_two_tenants_share_memory.md), the container's choice outranked the grant for its name.

**Fix.** The grant comes first.

**Test.** `tests/bugs/isolation/hand_wired_restart_loses_operators_tenant.py`
