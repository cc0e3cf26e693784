# A deleted state folder hid the running agent

A model found it, as an independent tester of release 0.3.0. After the state folder was deleted and the agent had made
it again, `status`, `agent drain` and `agent reload` said that no agent was running.

**Cause.** They looked for the supervisor's lock, which stayed on the deleted folder.

**Fix.** An agent also counts as running if its socket takes a connection.

**Test.** `tests/bugs/agent/lost_state_folder_hides_running_agent.py` shows it.

The script's set-up once failed, when the agent renamed a draft under its `rmtree`. It now goes on until the old folder is gone. Three scripts that back up a running agent's folder
could fail in the same way, and now repeat a backup that has failed.
