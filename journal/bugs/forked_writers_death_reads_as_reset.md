# A forked writer's death reads as a reset

This bug is open. Release 0.5.0 does not have it.

**How it shows.** A process forks after it has made a connection, and is later killed in a run. The agent is away, or takes over about 50 ms to hear of the death. The peer reads every byte, and then `ECONNRESET` where TCP gives an end of file.

**Cause.** The reset could be that of a child which could not go on. Only the agent can tell that it came with the death.

**What was tried.** The child used to mark its own reset with an urgent byte. That had no needless reset, but it [gave a clean end after lost bytes](heirs_reset_ends_outside_splice_cleanly.md), which is worse.

**Test.** `tests/bugs/fork_and_exec/forked_writers_death_reads_as_reset.py`
