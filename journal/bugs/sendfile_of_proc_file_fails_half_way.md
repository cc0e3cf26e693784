# A sendfile from a file that the kernel refuses succeeds at first, and fails half-way

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** Go's `io.Copy` from a process's `smaps` to a connection copied all 2.4 MB on plain TCP. On rings it stopped after 54 KB with
`sendfile: invalid argument`. Go falls back to `read` and `write` only if the first call gives `EINVAL`.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP.

**Cause.** `FileSource` fills the ring with `pread`, which takes files that the kernel's `sendfile` refuses, such as those in `/proc/PID`. When the ring
is full or has ended, a non-blocking socket gets the kernel's own `sendfile`, and with it the error.

**Fix.** `is_for_kernel_only` leaves a file to the kernel's own `sendfile` if it has `O_DIRECT`, if it has no size and its file system has no blocks, or if it is
a character device other than `/dev/zero` and `/dev/urandom`. A non-blocking socket keeps its rings. A blocking one goes to TCP for good, after a hand-back if it has unread bytes.
Every `sendfile` on rings costs an `fstat` and an `fcntl` more. A test of the size alone would have taken a socket off its rings for an empty file.

**Test.** `tests/bugs/sockets/sendfile_of_proc_file_fails_half_way.py`
