# A child's bytes vanished when its parent was killed in a hand-back

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A forked child wrote numbered records while its parent passed the socket on and was killed. Records were missing from the
middle of the stream.

**Cause.** The child's write waited only for a lock of the parent's, which went with the parent while the agent was still rebuilding the
socket.

**Fix.** Each call on a socket that could be rebuilt goes through one gate, which looks at the socket's own marks and stamp, and not at the
holder that asked. See [the design](../changing-hands.md).

**Test.** `tests/bugs/hand_back/holder_writes_during_orphaned_hand_back.py`.
