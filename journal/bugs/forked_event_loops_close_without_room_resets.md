# A forked event loop's close without room still resets

It is what is left of [a close without room](close_without_room_resets.md), and a model found it while fixing that. It is open.

**How it shows.** TCP is short of memory, a server has forked since it accepted the connection, the socket is non-blocking, and the client
reads nothing. The close takes 5 s. The client gets every byte, and then a reset in place of the end of file.

**Cause.** Nobody can tell whether an idle child holds the socket. If one does, it must be able to write behind the ring's bytes, so they have to go over TCP.

**What was tried.**

- Leaving the bytes in the ring, as other closes do. `tests/model/closing.pml` with `BUG_PROOF_BESIDE_HEIR` shows a child that fails and resets, which its peer takes for a clean end.
- Waiting without limit, as for a blocking socket. One stalled client would then stop the whole loop.

**What is left to try.** The guest could keep the socket open behind a private descriptor, and close it once the agent or a later call has finished the recall.

**Test.** `tests/bugs/sockets/forked_event_loops_close_without_room_resets.py`.
