# A quiet forked writer's death reads as a reset

This bug is open. It is what remains of [a wider bug](forked_writers_death_reads_as_reset.md), and release 0.5.0 does not have it.

**How it shows.** A process that has forked has not written for a second, and is killed while the agent is away. Its peer reads every byte, and then `ECONNRESET`.

**Cause.** Nothing dates the death, so the reset could be that of a child which has given up. A child has no channel to say so in, and a mark on the wire can be lost, which would give a false end of file.

**Test.** `tests/bugs/fork_and_exec/quiet_forked_writers_death_reads_as_reset.py`
