# A checkpoint after a leave lost the operator's tenant

**Found by.** A tester, a model.

**How it showed.** The container was restored in the next host's common tenant.

**Cause.** The agent refuses to depart a VM that it has let go, so nothing wrote the tenant beside the images.

**Fix.** It is that of [a move with no agent](move_without_agent_loses_tenant.md).

**Test.** `tests/bugs/isolation/checkpoint_after_leave_loses_tenant.py`
