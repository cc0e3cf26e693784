# `SIOCOUTQ` gave 0 during a child's hand-back

**Found by.** A model, as an independent tester before release.

**How it showed.** A parent with a backlog was told that its peer had acknowledged everything.

**Cause.** The agent empties the queue to rebuild the socket, and the question went round the gate.

**Fix.** `SIOCOUTQ` and `SIOCOUTQNSD` go through it.

**Test.** `tests/bugs/hand_back/send_queue_reads_empty_during_hand_back.py`
