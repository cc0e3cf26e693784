# A taker skipped ring bytes if their holder closed just then

**Found by.** A model had suspected it from the code, and another showed it.

**How it showed.** The kernel gave a process a socket by `pidfd_getfd`. Before the guest had asked the agent for the unread ring bytes, the holder closed the
socket or died. The taker then read the later bytes, with a gap and no error.

**Cause.** The agent's answer for a socket with no slot was "nothing unread", also when the slot had just gone with its bytes.

**Fix.** The call fails with `EBUSY`, as it would have failed a moment later. The agent gives that answer only if the holder still has the descriptor and its
memory. A holder that closes on unread ring bytes first leaves a mark, since it gives up its slot before its descriptor. That costs such a close one system call.

By the code, a taker that comes between those two steps also misses a doubt about the bytes that the holder sent. It matters only if the peer then dies on
them before its next call. It was not run, and a mark for it would cost most closes a system call.

**Test.** `tests/bugs/passing/taker_beside_close_skips_ring_bytes.py`
