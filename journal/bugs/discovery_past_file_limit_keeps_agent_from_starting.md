# Discovery past the limit on files kept the agent from starting

A model found it, as an independent tester of [an earlier fix](leave_on_a_full_host_deafens_agent.md).

**Cause.** Discovery held two descriptors for each namespace, even for those that were refused. That fix then announced the others outside the
code that skips a namespace which fails.

**Fix.** It opens one namespace at a time, and keeps nothing for a refused one, which it tries again at the next change of mounts. A failed
announcement is logged.

**Test.** `tests/bugs/agent/discovery_past_file_limit_keeps_agent_from_starting.py`
