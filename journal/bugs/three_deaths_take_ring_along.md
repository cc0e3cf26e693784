# Three deaths take a ring along

This bug is open. Release 0.5.0 does not have it, since its idle children kept their parents' channels.

**Found by.** `chaos.hands` with heirs, in 6 of 32 runs side by side.

**How it shows.** A writer is killed with bytes in its ring, their reader ends too, and the agent's worker is killed or reloaded within some tens of milliseconds. Both have forked children, which get a reset after 2 s.

**Cause.** A new worker finds channels in the processes that have them. With both gone, the memory is gone.

**What was cured.** A reader that exits on unread ring bytes while it has relatives now waits up to a second for their recall, as it does before an `exec`. That was five of the six.

**What remains.** The reader can be killed too. `chaos.hands` still meets that, in 1 of 30 runs side by side, and rightly fails. Its judgement is unchanged.
No cure has been tried. Something that outlives the worker would have to keep each channel's file, and pass it to the next.

**Test.** `tests/bugs/fork_and_exec/three_deaths_take_ring_along.py`
