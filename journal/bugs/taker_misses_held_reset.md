# A taker missed the reset for a peer's death

**Found by.** A model, as an independent tester before release.

**How it showed.** A peer was killed on unread ring bytes, and another process then took the socket with `pidfd_getfd`. If the holder had noticed, the taker read a clean end of file.
Otherwise its `poll` showed no error, its first write succeeded, and both processes were told of the reset.

**Cause.** A holder that had never shared the socket kept the error in its own memory. And a taker judged its doubt only when it read the FIN.

**Fix.** Every holder marks such a socket, and removes the mark when it reports the error. A taker looks for that mark and for the FIN at once. Whichever reports the error tells the other.

**Test.** `tests/bugs/passing/taker_misses_held_reset.py`
