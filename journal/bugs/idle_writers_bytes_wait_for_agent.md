# With the agent away, an idle writer's ring bytes reach the socket's next holder late

**Found by.** The scripts that freeze the agent across an `exec`, when they first ran against [the recall](../recall.md).

**How it showed.** The next program waited for the bytes until the agent was back. None was lost.

**Cause.** Only the writer and the agent can recall a ring. A writer that waits for an answer does so at once, but an idle one runs none of the guest's code.

**Fix.** None, and the bug is open. In 0.5.0 a program under Nearwire got the bytes at once, and any other got a reset.

**Test.** `tests/bugs/fork_and_exec/idle_writers_bytes_wait_for_agent.py`.
