# A forked child's io_uring file skipped ring bytes

**Found by.** A model, as an independent tester.

**How it showed.** A forked child registered an inherited socket with io_uring, closed its descriptor, and read through the fixed file.
Its parent returned to rings, and the child got an end of file in place of the peer's bytes.

**Cause.** The barrier was only in the child. Its `close` took its mark off the socket, so the parent took itself for the only holder.

**Fix.** A socket that relatives share counts as having changed hands once one of them gives it to io_uring or asynchronous I/O.
The others then return to rings only by the kernel's count, which includes registered files and pending requests.

**Test.** `tests/bugs/fork_and_exec/childs_registered_file_skips_ring_bytes.py`
