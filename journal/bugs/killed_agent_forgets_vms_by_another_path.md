# A killed agent's VMs were forgotten if the state folder was named by another path

**Found by.** A model, as an independent tester of [the agent's new structure](../breaking-the-new-agent.md). Release 0.4.0 is right.

**How it showed.** The supervisor was killed, and the next was given the same folder through a symbolic link. It knew no VM, no departure and no
switch.

**Cause.** The store's name comes from the folder's path as it is spelt. The folder got a copy of the records only at an orderly stop.

**Fix.** The records are exported to the state folder in the background, and an agent with no newer store imports them. A change of the last moments
before the kill [could still be missing](killed_agent_forgets_its_last_change.md).

**Test.** `tests/bugs/agent/killed_agent_forgets_vms_by_another_path.py`
