# A blocking sendfile from a file with O_DIRECT fails half-way

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** Plain TCP sent 64 MiB of such a file on ext4 in one call. With a connection on rings the call returned after about 7 MB, and the next gave `EINVAL`.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP.

**Cause.** The guest copies the file in pieces for a send that must not sleep. The kernel's socket takes a part of one, which leaves an offset that is not aligned.
Neither `pread` nor `sendfile` can go on from there.

**Fix.** None, and the bug is open. The guest could keep the rest of a piece for the next step, or read from an aligned offset. Or such a file could end the rings, and get the kernel's own call.

**Test.** `tests/bugs/record/sendfile_of_direct_file_fails_half_way.py`
