# A killed writer's lost reset can stay a reset

**Found by.** A model, while it fixed [the hang](lost_reset_of_a_kill_hangs_reader.md) that this replaces.

**How it shows.** A process that has forked is killed in a run, and its reset is lost. The reader gets every byte, and then `ECONNRESET` where TCP gives an end of file. The same holds for any process if a new worker is the first to hear of the death.

**Cause.** The second reset comes long after the death. It could be the work of a child that gave up on the agent, or of a crashed VM's next run. [Without proof it stays a reset](../endings.md).

**Status: open.** The search for heirs could rule a child out, but it misses one that has left the VM's namespace. A wrong guess there would be a clean end on a cut stream, so we did not build it.

**Test.** `tests/bugs/fork_and_exec/forked_writers_lost_reset_stays_a_reset.py`.
