# A closed writer's tail was lost after a hand-back

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A writer sent 600 KB and closed. The reader passed its socket to a worker, which got about 200 KB and then blocked for
ever.

**Cause.** The same as in [the stall](stall_after_hand_back.md): the writer never heard that the window had opened. Its kernel gave up the
closed socket at its next zero-window probe, and sent nothing.

**Fix.** The agent sends the keepalive itself, from a raw socket, in every state but closed (`probe_peer` in `src/agent/repair/repair.cpp`).
The socket knows nothing of it, so it still owes the peer its window, and announces that with the first read.

**Test.** `tests/bugs/hand_back/lost_tail_after_hand_back.py`
