# An agent in a container forgot its VMs when the container was made anew

**Found by.** A model, as an independent tester of [the agent's new structure](../breaking-the-new-agent.md). Release 0.4.0 is right.

**How it showed.** The container had only the state folder as a volume. After a kill, the next agent knew no VM, no departure and no switch.

**Cause.** The store is under `/run/nearwire/live`, which went with the container.

**Fix.** The same export as for [a folder that is named by another path](killed_agent_forgets_vms_by_another_path.md).

**Test.** `tests/bugs/agent/killed_agent_forgets_vms_with_new_run.py`
