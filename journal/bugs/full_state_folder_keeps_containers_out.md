# A full state folder keeps new containers unregistered

This bug is open. A model that was testing the system found it.

**How it showed.** The state folder's disk was full. No container that started was registered, although the agent answered. When one was killed with
bytes left to send, its partner's read did not end.

**Promise.** While the state folder's disk is full, changes go to the spare folder. A crashed VM's partner gets an error within 2 s.

**Cause.** `Enrolments::enrol` writes the container's file before it tells the agent, and stops when the write fails.

**A possible cure.** Tell the agent all the same. It keeps its own copy of the enrolments, from which a `delete` can recall them.

**Test.** `tests/bugs/containers/full_state_folder_keeps_containers_out.py`, which is expected to fail.
