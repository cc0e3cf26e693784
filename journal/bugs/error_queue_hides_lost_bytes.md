# The error queue hid lost bytes

**Found by.** A model, as an independent tester.

**How it showed.** A writer had an uncollected `MSG_ZEROCOPY` completion and a few unread bytes. Its peer was killed on unread ring bytes while the FIN was held up, and the writer read a clean end of file.

**Cause.** The guest took the completion's `POLLERR` for a reset that the kernel would report.

**Fix.** `POLLERR` counts as a reset only on a closed socket.

**Test.** `tests/bugs/sockets/error_queue_hides_lost_bytes.py`
