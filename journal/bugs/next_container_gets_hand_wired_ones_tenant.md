# The next container got a hand-wired one's tenant

**Found by.** A tester, a model.

**How it showed.** A container that named red was added by a plain `vm add`, and deleted. The next in its namespace named blue, and was put in red.

**Cause.** Since [an earlier fix](hand_wired_containers_of_two_tenants_share_memory.md), the container's choice was stored as an operator's order for the namespace.

**Fix.** An `add` that only keeps a container's choice stores no order.

**Test.** `tests/bugs/isolation/next_container_gets_hand_wired_ones_tenant.py`
