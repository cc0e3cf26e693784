# With no agent, a killed writer's child was reset

**Found by.** An outside soak, in which the agent and its supervisor were away for 3.3 s.

**How it showed.** A process forks and is killed in a run. Its child's first call on the socket waited 2 s for an agent, and then reset the connection. On TCP the child goes on. No byte was skipped.

**Cause.** The parent's ring may have unread bytes, which must come before the child's. The child has no mapping of it, so only the agent can send them. Two seconds were less than a restart may take.

**Fix.** The child waits 10 s for an agent to come back, by [the rule for new holders](../a-new-holder-waits.md). If none does, it [still resets the connection](killed_writers_child_needs_an_agent.md).

**Test.** `tests/bugs/fork_and_exec/killed_writers_child_is_reset_without_agent.py`.
