# A read-only state folder hid a container's end

A model found it, as an independent tester.

**How it showed.** The state folder's disk turned read-only, a container was killed, and its partner's read never ended.

**Cause.** The runtime gave up when it could not delete the container's file, before it had told the agent.

**Fix.** If the folder cannot be written and an agent runs, the runtime and the plugin work on the agent's copy of the enrolments alone. The files that stay behind are later treated as those of a backup are.

**Test.** `tests/bugs/containers/read_only_state_folder_hides_containers_end.py`
