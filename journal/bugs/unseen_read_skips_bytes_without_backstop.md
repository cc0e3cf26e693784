# Without the backstop, an unseen read skips ring bytes

This bug is open.

**Found by.** A model. The manual has long given this limit, but [its script](call_in_a_generators_memory_skips_ring_bytes.md) ran only under the backstop.

**Cause.** The kernel answers the call, and has none of the ring's bytes.

**Attempts.** [An earlier entry](../unseen-calls.md) has six, and nothing new was built. TCP for every process with a generator's code would cure it, and would take the JVM and Node off rings.

**Test.** `tests/bugs/loader/unseen_read_skips_bytes_without_backstop.sh` is expected to fail.
