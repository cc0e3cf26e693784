# A hand-back past a cgroup's limit on socket memory reset the connection

**Found by.** A model, as a lead of an independent tester.

**How it showed.** A process passed a socket with 400,000 unread ring bytes, in a cgroup that allowed its sockets half of that. The read gave `ECONNRESET`.

**Cause.** The kernel refused the bytes when the socket was already in pieces.

**Fix.** The agent first reserves the memory with `SO_RESERVE_MEM`. If that is refused the socket is untouched, and a guest gets the bytes in a wrapper. Linux
5.15 lacks that option, and keeps the fault.

**Test.** `tests/bugs/hand_back/hand_back_at_memory_limit_resets.py`
