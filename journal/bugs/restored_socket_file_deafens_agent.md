# A restored socket file made the agent deaf

A model found it, as an independent tester of release 0.3.0. After `cp -a` had put a copy of the state folder back, no
command reached the healthy agent.

**Cause.** The agent checked only that a file with its socket's name existed.

**Fix.** It connects to the name, and makes a new socket if nobody listens there. A failure to do so is logged and tried
again, where it used to end the worker.

**Test.** `tests/bugs/agent/restored_socket_file_deafens_agent.py` shows it.
