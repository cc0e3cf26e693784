# A filter hid a reset from a long write

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A long write was under way as a filter went in, and the peer then reset the connection. The next read gave a clean end of file.

**Cause.** A later step of the write took the error from the kernel, and held it for a call that the guest no longer saw.

**Fix.** A write that has sent some bytes makes no further step once its socket has hung up, so the error stays with the kernel. That change was made
for shared sockets, and cured this too.

**Test.** `tests/bugs/threads/sandbox_hides_reset_from_writer.py`
