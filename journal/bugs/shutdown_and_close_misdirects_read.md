# A woken read took another socket's bytes

A model, working as an independent tester of release 0.3.0, found it.

**How it showed.** A program stopped its reader by `shutdown` and `close`. Now and then the read failed with `EBADF`, or
took the bytes of a socket that had just got the same number.

**Cause.** The woken read asked the kernel in a new system call, and nothing kept a close from coming between its choice
of a number and that call.

**Fix.** A read that has waited sleeps only in `poll`, and reads without blocking within its turn. A close waits for
that turn before it gives up the number. See ../closing-under-a-call.md.

**Test.** `tests/bugs/descriptors/shutdown_and_close_misdirects_read.py`.
