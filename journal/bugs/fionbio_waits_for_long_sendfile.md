# FIONBIO waited for a long sendfile

A model, working as an independent tester of release 0.4.0, found it.

**How it showed.** One thread sent a file of 2 GB to a reader that kept up. Another's `ioctl(FIONBIO)` on the socket waited
until that was over.

**Cause.** The ioctl needs both turns, and a `sendfile` kept its turn for as long as the ring took its bytes.

**Fix.** After each read of its file, a `sendfile` ends its turn if another thread sleeps for it, and naps so that the other
can take it.

**Test.** `tests/bugs/sockets/fionbio_waits_for_long_sendfile.py`.
