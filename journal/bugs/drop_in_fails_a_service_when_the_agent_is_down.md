# The systemd drop-in failed a service when the agent was down

A model found it, as an independent tester of release 0.3.0. With an agent that could not start, each service took 10 s
longer, and one with a shorter `TimeoutStartSec` failed.

**Cause.** `nearwire vm add` waits 10 s for an agent. The `-` before the command forgives its exit status, but not
systemd's time limit.

**Fix.** `prepare-service` does not wait if no agent is running, and waits a second at most for one that is. A
restarting agent still carries the request out afterwards.

**Test.** `tests/bugs/services/drop_in_fails_a_service_when_the_agent_is_down.py` shows it.
