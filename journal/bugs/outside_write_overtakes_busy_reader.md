# Without the backstop, an outside write can pass a busy reader

This bug is open. It is what is left of [an outside write](outside_write_overtakes_ring_bytes.md).

**Found by.** A model, while it fixed that bug.

**How it shows.** A reader asks its kernel for news every 4 ms. If an outside program writes to the socket in between, the reader takes later bytes from the ring first.

**What we considered.** None of these was built.

| Option | Why not |
|---|---|
| The socket refuses writes during a run | Only the repair mode does so. It needs `CAP_NET_ADMIN`, and a close in it sends nothing |
| A cork or a pacing rate holds the write back | The first lets go after 200 ms, and the second spares a connection's first packets. Neither stops a FIN for good |
| A filter on the reader's socket drops such bytes | It would drop a recall's too, until the reader next runs |
| The reader asks its kernel at each read | That is the system call which rings save |
| The kernel sets a flag in memory, by an AIO poll | The poll holds a reference to the socket, which delays its close and spoils the count of holders |

**Test.** `tests/bugs/passing/outside_write_overtakes_busy_reader.py`, which is expected to fail.
