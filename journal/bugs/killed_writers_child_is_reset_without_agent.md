# With no agent, a killed writer's child is reset

This bug is open.

**Found by.** An outside soak, in which the agent and its supervisor were away for 3.3 s.

**How it shows.** A process forks and is killed in a run. Its child's first call on the socket waits 2 s for an agent, and then resets the connection. On TCP the child goes on. No byte is skipped.

**Cause.** The parent's ring may have unread bytes, which must come before the child's. The child has no mapping of it, so only the agent can send them. A supervisor replaces a killed worker well within that wait.

**Test.** `tests/bugs/fork_and_exec/killed_writers_child_is_reset_without_agent.py`, which is expected to fail.
