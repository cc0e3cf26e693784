# A VM that restarted while its agent was away lost its connections

A model found it, as an independent tester of release 0.3.0. Idle connections to the new run were reset when the agent
came back.

**Cause.** Every socket that had last been heard before the death's date was reset unasked, and the date was that of
the agent's return.

**Fix.** [A socket is reset only when its own connection stays silent](../asking-before-a-reset.md).

**Test.** `tests/bugs/crashes/vm_restart_while_agent_is_away.py` shows it.
