# One free number hides the limit from a waiting accept

This bug is open. It is what remains of [a wider bug](high_dupfd_fails_beside_acceptors.md).

**Found by.** A model, by reading its own fix. Another wrote the script.

**How it shows.** A process has a low number free, and the one 33 below its limit. A thread waits in `accept`, another takes both, and the `accept` gives `EMFILE`.

**Cause.** The guest looks at that one high number to tell whether the process is near its limit.

**Why it stays.** No fix was built. A look at more numbers would only move the hole.

**Test.** `tests/bugs/descriptors/hole_hides_limit_from_accept.py`
