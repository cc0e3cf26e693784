# A half-closed writer's next program can read a clean close as a reset

This bug is open.

**Found by.** A model, as what was left of [the fix for a fork](half_closed_writers_child_reads_reset.md). Release 0.3.0 has it too.

**How it shows.** The agent is away, and the reader is busy. The writer shuts down, and then passes the socket or executes a program. The peer reads
everything and closes without sending a byte. The new holder reads `ECONNRESET`.

**Cause.** No byte can follow a FIN, and the new holder has no view of the ring.

**Why it stays.** A wrapper could carry the pipe that a forked child gets. That would change what passes between releases, for an error that takes an absent
agent and loses no byte, and it would do nothing for a program outside Nearwire. It was not built.

**Test.** `tests/bugs/fork_and_exec/half_closed_writers_heir_reads_reset.py`, which is expected to fail.
