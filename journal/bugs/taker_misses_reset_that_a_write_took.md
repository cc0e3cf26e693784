# A taker missed a reset that the holder's write had taken

**Found by.** A model, while it fixed a related bug.

**How it showed.** A step of a long write took the peer's reset, and the write returned short. A process that then took the socket with `pidfd_getfd` read a clean end of file.

**Cause.** The holder left a mark for such an error only if it had shared the socket.

**Fix.** It always does, as for [a peer's death](taker_misses_held_reset.md).

**Test.** `tests/bugs/passing/taker_misses_reset_that_a_write_took.py`
