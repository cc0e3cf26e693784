# A move with no agent lost the operator's tenant

**Found by.** A tester, a model.

**How it showed.** A container that `vm add --tenant` had isolated was checkpointed while its agent was stopped or had left. It was restored in the common tenant.

**Cause.** Only the agent's answer put the tenant in `nearwire.json`.

**Fix.** If the agent does not answer, the runtime takes the tenant from its `state.json`.

**Test.** `tests/bugs/isolation/move_without_agent_loses_tenant.py`
