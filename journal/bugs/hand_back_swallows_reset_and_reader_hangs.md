# A hand-back swallowed the reset of a half-closed connection

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A socket that had shut down for writing was passed on just as its peer closed on unread bytes. The reader stayed in
FIN-WAIT-2 for ever, where TCP gives `ECONNRESET`.

**Cause.** The guard drops the peer's packets during a hand-back, and a reset is sent only once. The probe that should draw a second one
came from the kernel, which sends it only in ESTABLISHED.

**Fix.** The agent sends the keepalive itself, from a raw socket, in every state but closed (`probe_peer` in `src/agent/repair/repair.cpp`).
The socket knows nothing of it, so it still owes the peer its window, and announces that with the first read.

**Test.** `tests/bugs/hand_back/hand_back_swallows_reset_and_reader_hangs.py`
