# Four deaths take a ring along

This bug is open. It is what is left of [three deaths](three_deaths_take_ring_along.md).

**Found by.** A model, as a tester of the core's stream.

**How it shows.** A writer and its reader have both forked, and are killed. Before the agent has recalled the ring, its worker and keeper are killed too. The children get a reset, and no byte is skipped in silence.

**Cause.** The keeper shares the worker's memory, and the OOM killer ends all who share its victim's. The service's `OOMScoreAdjust` makes that unlikely.

**What is left to try.** A keeper with its own memory, which maps a page of each channel. It needs a message for each channel that comes and goes, a way to mend a lost one, and as many mappings as there are channels. We have not built it.

**Test.** `tests/bugs/fork_and_exec/four_deaths_take_ring_along.py`, which is expected to fail.
