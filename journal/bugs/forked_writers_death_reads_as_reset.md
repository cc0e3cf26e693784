# A forked writer's death read as a reset

Release 0.5.0 does not have it. [A quiet writer](quiet_forked_writers_death_reads_as_reset.md) still does.

**How it showed.** A process forks after it has made a connection, and is later killed in a run. The agent is away, or takes over about 50 ms to hear of the death. The peer read every byte, and then `ECONNRESET` where TCP gives an end of file.

**Cause.** The reset could be that of a child which could not go on. Only the agent could tell that it came with the death.

**What was tried.** The child used to mark its own reset with an urgent byte. That had no needless reset, but it [gave a clean end after lost bytes](heirs_reset_ends_outside_splice_cleanly.md), which is worse.

**Fix.** A child waits 2 s after its parent's death before it gives up, and the ring's stamp shows when the parent was last alive. So a reset within 1 s of that stamp is the death's own.
The ticket dates the reset, so the reader may look at any later time. Without a ticket it must look within that second.

**What it risks,** by reasoning only. A child also gives up on a living parent that it cannot signal, after 5 s with no agent. If that parent has just written, and is killed before either end makes another call, the child's reset reads as an end of file.
The agent's own rule has the same gap.

**Test.** `tests/bugs/fork_and_exec/forked_writers_death_reads_as_reset.py`
