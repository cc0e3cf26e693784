# An heir's reset ended an outside splice cleanly

Release 0.5.0 does not have it. It is [the earlier bug](heirs_reset_ends_splice_cleanly.md), for a reader that has no guest to look for the reset.

**Cause.** A killed writer's child sent an urgent byte before its reset, so that the peer's guest would not take that reset for the parent's FIN. The kernel's `splice` gives 0 at such a byte.

**Fix.** The byte is gone, and with it the guest's wait of 100 ms at an urgent byte. A writer that forks marks its end with `kMayHaveHeir`, and a reset from such an end stays a reset.
The agent clears the mark if it sees the writer die and the reader's socket is reset within 100 ms, since a child waits 2 s before it gives up. A successor that finds the writer dead leaves the mark.
This also cures two faults of the byte: a reader with `SO_OOBINLINE` could read it, and it could not leave behind a full window.

| Other option | Why not |
|---|---|
| The mark alone | Every killed process that had once forked, such as Redis after a save, would give its peers a reset for an end of file |
| Trust the agent's search for heirs | It misses a child that has moved the socket, and a successor misses one that has reset it and ended. Either would be a false end of file |
| A lock that children inherit | It goes when the child ends, which may be before the reader looks |

**What it costs.** [A needless reset](forked_writers_death_reads_as_reset.md) if the agent is away at such a writer's death.

**Test.** `tests/bugs/fork_and_exec/heirs_reset_ends_outside_splice_cleanly.py`
