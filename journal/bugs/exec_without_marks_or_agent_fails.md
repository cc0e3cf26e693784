# With neither marks nor an agent, an exec on unread bytes gives an error

This bug is open.

**Found by.** A model, as what was left of [an earlier fix](apparmor_fails_fork_and_pidfd_getfd.md).

**How it shows.** Locks on sockets are refused, and the agent is away. A program that inherits unread ring bytes gets `ENOTCONN`, even under Nearwire.
`pidfd_getfd` on such bytes gives `EBUSY` there with any agent, and so it does in a departed VM.

**Cause.** Holders count down the bytes that they share in a mark. In a departed VM the ring cannot be frozen for a taker, since its memory may be being copied.

**Why it stays.** A parcel with no count would give the bytes both to the next program and to the parent that stays. The error is visible, and the other
holders lose nothing.

**Fix.** [The recall](../recall.md). The writer sends the bytes over TCP, so the holders share no count. [An idle writer](idle_writers_bytes_wait_for_agent.md) makes them late.

**Test.** `tests/bugs/fork_and_exec/exec_without_marks_or_agent_fails.py`, which is expected to fail.
