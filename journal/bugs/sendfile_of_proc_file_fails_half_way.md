# A sendfile from a file that the kernel refuses succeeds at first, and fails half-way

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** Go's `io.Copy` from a process's `smaps` to a connection copied all 2.4 MB on plain TCP. On rings it stopped after 54 KB with
`sendfile: invalid argument`. Go falls back to `read` and `write` only if the first call gives `EINVAL`.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP.

**Cause.** `FileSource` fills the ring with `pread`, which takes files that the kernel's `sendfile` refuses, such as those in `/proc/PID`. When the ring
is full or has ended, a non-blocking socket gets the kernel's own `sendfile`, and with it the error.

**Fix.** None, and the bug is open. Rings could serve only regular files that have a size, and leave the rest to the kernel.

**Test.** `tests/bugs/record/sendfile_of_proc_file_fails_half_way.py`
