# No error if a container died while the agent was down

A model found it, as an independent tester of release 0.3.0. A container was killed with bytes left to send while the
agent was stopped, and its partner waited for ever.

**Cause.** The next agent dropped the row, whose namespace was gone, and told the fleet nothing.

**Fix.** Such a VM has ended. See [a VM's life](../a-vms-life.md).

**Test.** `tests/bugs/containers/no_error_if_container_dies_while_agent_is_down.py` shows it.
