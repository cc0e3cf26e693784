# With no agent, a set's later user lost the wrong sockets

**Found by.** A model, as an independent tester of [another fix](epoll_ctl_after_fork_resets_without_agent.md), which caused it.

**How it showed.** With the agent dead, a child's first wait on a set that its parent had changed reset a connection that was in no set. If the
socket was in the set, the child's waits reported neither its bytes nor an error.

**Cause.** The child handed back every socket whose bytes it shared. Where that failed and it had no watch, it only gave up its own descriptor, which no set reports.

**Fix.** It takes only sockets that it watches or that the kernel lists in a changed set. A failure resets the connection, as it did before that fix.

**Test.** `tests/bugs/epoll/joiner_without_agent_loses_sockets.py`.
