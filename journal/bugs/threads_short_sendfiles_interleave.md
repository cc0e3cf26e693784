# Threads' short sendfiles were interleaved

**Found by.** A model, as a tester of the fix for [fionbio_waits_for_long_sendfile](fionbio_waits_for_long_sendfile.md). No release had it.

**How it showed.** Three threads sent records of 60,000 bytes by `sendfile`, on one socket with room for them all.
About one record in 45 had another thread's bytes in its middle. On TCP none had.

**Cause.** A `sendfile` gave way to a waiting thread after each read of its file. A ring that is nearly full takes even a short file in parts.

**Fix.** It gives way only if it has over 64 KiB to send, which is the size of the kernel's own pieces. That can cost an `fstat`.
The first version gave way only after 64 KiB had gone, and so failed the earlier fix's test.

**Test.** `tests/bugs/sockets/threads_short_sendfiles_interleave.py`
