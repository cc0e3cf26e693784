# A clean exit read as a reset while the agent was away

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** As in [the case with an agent](clean_exit_reads_as_reset.md), but every time and long after the exit.

**Cause.** Nothing sealed the rings.

**Fix.** Exit and `exec` seal them. After a kill, a write on a quiet ring asks the kernel first.

**Test.** `tests/bugs/sockets/clean_exit_reads_as_reset_with_agent_away.py`.
