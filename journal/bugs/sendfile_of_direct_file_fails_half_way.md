# A blocking sendfile from a file with O_DIRECT fails half-way

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** Plain TCP sent 64 MiB of such a file on ext4 in one call. With a connection on rings the call returned after about 7 MB, and the next gave `EINVAL`.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP.

**Cause.** The guest copies the file in pieces for a send that must not sleep. The kernel's socket takes a part of one, which leaves an offset that is not aligned.
Neither `pread` nor `sendfile` can go on from there.

**Fix.** Such a file gets the kernel's own call, as [a file of `/proc`](sendfile_of_proc_file_fails_half_way.md) does. A blocking socket that sends one goes to TCP for good.

**Test.** `tests/bugs/sockets/sendfile_of_direct_file_fails_half_way.py` passes, and shows nothing, on a file system that refuses `O_DIRECT` or takes unaligned reads.
