# A close beside generated code reset a taken socket

**Found by.** A model, as a tester of [the fix](unseen_dup_outlives_ring_bytes.md) that brought it in.

**How it showed.** A worker took a socket with `pidfd_getfd`, and its holder closed it. The worker's write gave `ECONNRESET`.

**Cause.** The holder disconnected the socket for the sake of unseen copies, and had not heard of the taker.

**Fix.** It first looks for the taker's mark.

**Test.** `tests/bugs/descriptors/generators_close_resets_taken_socket.py`
