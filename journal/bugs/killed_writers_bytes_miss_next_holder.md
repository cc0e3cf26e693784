# A killed writer's ring bytes do not reach the socket's next holder

**Found by.** [An older script](doubt_drops_dead_peers_bytes.md), when it first ran against [the recall](../recall.md).

**How it showed.** A server was killed after its last words. The client handed the socket to a command, which got an error and no bytes.

**Cause.** A recall sends on the writer's socket, which went with the writer. Only the process that has the ring can still read those bytes.

**Fix.** None, and the bug is open. In 0.5.0 the hand-back put the bytes into the reader's kernel.

**Test.** `tests/bugs/fork_and_exec/killed_writers_bytes_miss_next_holder.py`.
