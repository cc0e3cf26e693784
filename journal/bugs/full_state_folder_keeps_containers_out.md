# A full state folder kept new containers unregistered

A model that was testing the system found it.

**How it showed.** The state folder's disk was full. No container that started was registered, although the agent answered. When one was killed with
bytes left to send, its partner's read did not end.

**Cause.** `Enrolments::enrol` writes the container's file before it tells the agent, and stopped when the write failed.

**Fix.** `Enrolments::store` passes over a full disk or quota while an agent runs. The agent keeps its own copy of the enrolments, from which a
`delete` recalls them, as it does after the state folder has been emptied.

**Cost.** Such a container has no file, so only the agent's records know of it. With no agent running, or if the namespace
[has a file already](full_disk_and_lost_network_reset_the_other.md), the write fails as before. So does the first container on a disk that has no room for the folder `containers`.

**Test.** `tests/bugs/containers/full_state_folder_keeps_containers_out.py`
