# Three deaths took a ring along

Release 0.5.0 does not have this bug, since its idle children kept their parents' channels.

**Found by.** `chaos.hands` with heirs, in 6 of 32 runs side by side.

**How it showed.** A writer was killed with bytes in its ring, their reader ended too, and the agent's worker was killed or reloaded within some tens of milliseconds. Both had forked children, which got a reset after 2 s.

**Cause.** A new worker found channels in the processes that have them. With both gone, the memory was gone.

**A first cure.** A reader that exited on unread ring bytes while it had relatives waited up to a second for their recall. That was five of the six, but the reader can be killed too. That wait has gone again.

**Fix.** Each worker starts a keeper with `CLONE_VM`. It holds one descriptor and sleeps, so the worker's mappings outlive the worker. The successor finds it by its lock on the totals' file,
looks through its mappings as through any process's, recalls the dead processes' rings from their heirs, starts its own keeper and kills the old one.

| Other option | Why not |
|---|---|
| The supervisor keeps each channel's descriptor | 50,000 channels need as many descriptors, and one message each to add and to drop. A lost message is a leak |
| The supervisor maps a page of each | No descriptors, but the same messages. And after an upgrade the supervisor is still the old program |
| The closer shares the memory too | It allocates, and a dead worker may hold the allocator's lock |

A keeper costs nothing for a channel, and never wakes. It starts only after its worker has recovered, so workers that fail as they start leave no heaps behind.
The dead worker's heap stays until then. The kernel's OOM killer ends every process that shares its victim's memory, and a restart of the whole service ends the keeper too. The children then get a reset, as before.

**Test.** `tests/bugs/fork_and_exec/three_deaths_take_ring_along.py`
