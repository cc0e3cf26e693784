# A stream stalled for up to two minutes after a hand-back

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A socket with a full ring and a full TCP window was passed to another process. That read the backlog and then blocked
until the writer's next zero-window probe.

**Cause.** A hand-back ended with the probe that the kernel sends on leaving repair mode. That probe carries the enlarged window, which the
reader's kernel then counts as announced. Its sequence number is old, so the writer discards it.

**Fix.** The agent sends the keepalive itself, from a raw socket, in every state but closed (`probe_peer` in `src/agent/repair/repair.cpp`).
The socket knows nothing of it, so it still owes the peer its window, and announces that with the first read.

**Test.** `tests/bugs/hand_back/stall_after_hand_back.py`
