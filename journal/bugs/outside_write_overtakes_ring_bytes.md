# Without the backstop, an outside write passed the ring's bytes with no error

**Found by.** A model, as a tester of the core's stream.

**How it showed.** A program outside Nearwire took a server's socket with `pidfd_getfd`. The server wrote A, the taker B and the server C, and the taker shut the socket down.
The reader got ACB and a clean end. A reader in a forked child got only B and a clean end.

**Cause.** The reader looked for unannounced bytes only while the rings were open, and the taker's FIN had it seal them first. The recall did find those bytes, but its reset came behind the FIN, where no read sees it.

**Fix.** A recall freezes the ring before it sends. So bytes in the kernel beside unread bytes in an unfrozen ring are always a third party's.
A read of a sealed ring checks that, and so does every change of hands, which also counts a FIN. The reader then resets its own socket, which drops those bytes.
A child that finds the stream ended, and the ring's bytes still marked, asks its parent to look.

**What it costs.** One system call for each read of a sealed ring.

**What is left.** [A busy reader](outside_write_overtakes_busy_reader.md).

**Test.** `tests/bugs/passing/outside_write_overtakes_ring_bytes.py`
