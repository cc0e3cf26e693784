# A fork beside a wait loses a read edge

**Found by.** A model, once in a recorded run in which a thread started a helper about ten times a second.

**How it showed.** An edge-triggered loop slept for good with 1,254 bytes unread. That run was not traced. The race below was found by reading,
and gives the same picture. Loops of that load then had one such hang in 25 runs on 0fde94f, and one in 12 on 4fa5591.

**Cause.** A fork freezes the ring, copies its bytes, publishes their count in a mark, and leaves the slot, which empties the ring. Meanwhile
`has_buffered` in the waiting thread found no saved bytes, then no mark, and then an empty ring. So the watch reported nothing. It had already
counted the arrival, and nothing listed it again.

**Fix.** `has_buffered` looks for saved bytes again if the ring shows none. The socket has them before it empties the ring or leaves the slot.

**Test.** `tests/bugs/epoll/fork_beside_wait_loses_read_edge.py` stops both threads with ptrace. It does not show the fault on 0.3.0, which read
the ring's count before the mark, and so had a gap of only a few instructions.
