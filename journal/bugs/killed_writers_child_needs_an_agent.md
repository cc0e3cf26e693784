# A killed writer's child is reset if no agent comes back

This bug is open. It is what is left of [a shorter wait](killed_writers_child_is_reset_without_agent.md).

**Found by.** An outside soak.

**How it shows.** A process forks and is killed in a run. Its child waits 10 s for an agent, and then resets the connection. On TCP the child goes on. No byte is skipped.

**Cause.** The child has no mapping of its parent's ring, so only the agent can send those bytes first. A longer wait would only turn the error into a hang where the agent is gone for good.

**Test.** `tests/bugs/fork_and_exec/killed_writers_child_needs_an_agent.py`, which is expected to fail.
