# Two tenants' containers shared memory after `vm add`

**Found by.** A tester, a model.

**How it showed.** Two containers with no network named different tenants. The operator linked them, and added them with no `--tenant`. Both were in the empty tenant.

**Cause.** A container with no VM had its tenant only in a file, which the agent read at its start.

**Fix.** The runtime tells the agent of that choice, and `vm add` keeps it.

**Test.** `tests/bugs/isolation/hand_wired_containers_of_two_tenants_share_memory.py`
