# An agent that could not start kept trying

Our own whole run showed it before release. In `agent_commands`, an agent whose port for metrics was in use had not ended after 60 s.

**Cause.** [Our fix for new workers](new_worker_waits_for_lock_on_links.md) began to make the bells' namespace before that port was opened. A thread that waits for the lock on links
holds up its process's end, and the supervisor takes a worker that needs over 0.1 s to end for one that was killed. After that it never gives up.

**Fix.** The namespace is again begun only after the port is open. By reading, a first worker that fails later in its start can still be mistaken in this way, as it could before.

**Test.** `tests/bugs/agent/failed_start_is_repeated_for_ever.py` shows it.
