# One free number hid the limit from a waiting accept

It was what remained of [a wider bug](high_dupfd_fails_beside_acceptors.md).

**Found by.** A model, by reading its own fix. Another wrote the script.

**How it showed.** A process had a low number free, and the one 33 below its limit. A thread waited in `accept`, another took both, and the `accept` gave `EMFILE`.

**Cause.** The guest looked at that one high number to tell whether the process was near its limit again.

**Fix.** A threaded process that has ever been near its limit [makes the kernel's own `accept`](../accept-at-the-limit.md).

**Test.** `tests/bugs/descriptors/hole_hides_limit_from_accept.py`
