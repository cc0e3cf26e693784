# A half-closed writer's next program can read a clean close as a reset

**Found by.** A model, as what was left of [the fix for a fork](half_closed_writers_child_reads_reset.md). Release 0.3.0 has it too.

**How it shows.** The agent is away, and the reader is busy. The writer shuts down, and then passes the socket or executes a program. The peer reads
everything and closes without sending a byte. The new holder reads `ECONNRESET`.

**Cause.** No byte can follow a FIN, and the new holder has no view of the ring.

**Fix.** A wrapper now carries the pipe that a forked child gets, as a third descriptor. Its parcel names the socket's side in a new last field. An older program ignores both, and an older wrapper still opens.
A socket that CRIU has restored meanwhile gets no pipe, since its new cookie would pass for proof.

**What remains.** A program outside Nearwire cannot open a wrapper, and [reads a reset in any case](exec_outside_resets_after_agent_stops.md).

**Tests.** `half_closed_writers_heir_reads_reset.py` and `half_closed_writers_next_program_reads_reset.py`, in `tests/bugs/fork_and_exec`.
