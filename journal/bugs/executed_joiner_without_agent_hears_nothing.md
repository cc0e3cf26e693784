# With no agent, an executed user of a set hears nothing

This bug is open. Release 0.3.0 has it too.

**Found by.** A model, as an independent tester of [another fix](epoll_ctl_after_fork_resets_without_agent.md). Just before that fix, the connection was reset at the `epoll_ctl`.

**How it shows.** The agent is away. A parent forks on unread ring bytes and adds that socket to their epoll set. The child executes a program that keeps both, and waits
on the set. It gets no event, even after the agent returns, although a `read` would give it the bytes.

**Cause.** This is only read. The bytes reach the next program through a wrapper, and the set that it inherited reports only the kernel's queue.

**Not fixed.** We tried having the child join the set just before its `exec`, as it does at a first wait. It then sees the change that it has missed, and asks for a hand-back. With no agent that
resets the connection, so the next program hears of an error and the test passes. But a child that executed `/bin/true`, and merely inherited the set, then reset its parent's connection too,
with or without the socket. Without that change the parent reads its bytes in both cases. Such a command is far more common than one that waits on the set, so we did not keep the change.

One way is left untried. The next program could ask for the hand-back at its own first wait. Its guest would have to follow inherited sets, whose waits now go straight to the kernel.

We kept the other fix, because the reset that it cured met any epoll server that had ever forked.

The same tester saw two like cases once each, with no agent. A one-shot fired in both parent and child, and a program that got the set without the socket heard nothing.

**Test.** `tests/bugs/epoll/executed_joiner_without_agent_hears_nothing.py`, which is expected to fail.
