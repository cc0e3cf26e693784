# A slow death kept the next agent out

A model found it, by reading the code for causes of failed tests.

**How it showed.** An agent that is started just after a `SIGKILL` can fail with `another agent is running`.

**Cause.** It waited 1 s for the folder's lock, which the dead agent's closer gives up last.

**Fix.** It waits for up to 20 s, and refuses sooner only if an agent answers.

**Test.** `tests/bugs/agent/slow_death_keeps_next_agent_out.py`
