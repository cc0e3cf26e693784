# A killed agent's successor lacked the last confirmed change

**Found by.** CI, as one failure of `agent_commands`.

**How it showed.** A `vm add` was confirmed, and the supervisor was killed. The next one had the same state folder and a new `/run`, and did not know the VM.

**Cause.** Such an agent reads the export in the state folder, and no command waited for that. An agent that is given the folder by another path did the same.

**Fix.** If the state folder is on another mount than the store, an answer waits for the export. An agent with another path follows the folder's link to the earlier store.
[The options](../agent-tests-that-failed-by-chance.md).

**Test.** `tests/bugs/agent/killed_agent_forgets_its_last_change.py`
