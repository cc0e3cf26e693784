# A killed writer's ring bytes are lost with a killed reader

**Found by.** A model, as what was left of [the cure for one kill](killed_writers_bytes_miss_next_holder.md).

**How it shows.** A server is killed after its last words. Its client has forked, and is killed too before it reads them. The client's child gets an error in their place.

**Cause.** Only those two processes map the ring.

**Attempts.** The cure for one kill was built for this too, and needs the reader's process. The agent could do the same through the child's descriptor, but would have to keep the child from
using the socket meanwhile, and to keep the channel of two dead processes until it had. We did not build that.

**Test.** `tests/bugs/fork_and_exec/killed_readers_ring_misses_its_child.py`, an expected failure.
