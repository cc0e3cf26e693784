# A killed writer's ring bytes were lost with a killed reader

**Found by.** A model, as what was left of [the cure for one kill](killed_writers_bytes_miss_next_holder.md).

**How it showed.** A server was killed after its last words. Its client had forked, and was killed too before it read them. The client's child got an error in their place.

**Cause.** Only the reader's process could put those bytes into its socket.

**Fix.** The agent already kept the sealed channel for the budget's sake, and [a keeper](three_deaths_take_ring_along.md) holds it across a worker's end. When the reader dies, the agent now looks for its heirs,
and refills the socket through an heir's descriptor. The guest and the agent share that code. The kernel's counts of bytes stand in for the guest's in the proof that the reset was a FIN.
A child that finds such a socket waits half a second for this. It then sets its mark and looks for the agent's, and the agent does the reverse, so no child reads in the middle of a refill.

Without the child's wait the script was right in about four runs of five. A refill at each `fork` would have passed the script too, but not a writer that dies after the fork.

**What remains.** The child still gets the error if no agent comes in that half second, if the two VMs have kernels of their own, or if the writer dies in the moment between the search for the reader's heirs and its own recall.

**Test.** `tests/bugs/fork_and_exec/killed_readers_ring_misses_its_child.py`
