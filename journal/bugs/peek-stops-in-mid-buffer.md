# A peek stopped at the end of a segment

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** `recvmsg(MSG_PEEK | MSG_WAITALL)` with several buffers returned short when the bytes lay partly in
the ring and partly on TCP.

**Cause.** A kernel call that began in the middle of a segment covered only that segment, and a peek cannot be continued
by a second call.

**Fix.** The guest builds a list of all the remaining segments, so the rest is always one call. A peek that has ring
bytes and must wait for more looks again each millisecond, and no longer sleeps in a kernel socket that may be rebuilt.

**Test.** `tests/bugs/sockets/peek-stops-in-mid-buffer.py`. Also `Reading.APeekFillsEverySegment` and
`Reading.WaitallWithPeekEndsAtATimeoutOrTheEnd`.
