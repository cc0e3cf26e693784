# A filter hid a reset from a long write

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A long write was under way as a filter went in, and the peer then reset the connection. The next read gave a clean end of file.

**Cause.** A later step of the write took the error from the kernel, and held it for a call that the guest no longer saw.

**Fix.** [The rest of the write](../standing-aside.md) now waits for room first, and makes no step once the socket has hung up. So the error stays
with the kernel. The script had already stopped failing after other changes, and we did not trace which.

**Test.** `tests/bugs/threads/sandbox_hides_reset_from_writer.py`
