# Without the backstop, an unseen read skips ring bytes

**Found by.** A model. The manual has long given this limit, but [its script](call_in_a_generators_memory_skips_ring_bytes.md) ran only under the backstop.

**Cause.** The kernel answers the call, and has none of the ring's bytes.

**Attempts.** [An earlier entry](../unseen-calls.md) has six. A seventh, in the product, [made such memory writable and executable by turns](call_in_a_generators_memory_skips_ring_bytes.md), and killed Node and Python.
An eighth, [a net of Syscall User Dispatch](../safe-patches-or-a-net.md), passed the script on rings, but broke debuggers and profilers for every program.

**What is left to try.** We know of nothing. A store makes no call, so only a fault or the kernel can come between it and the `syscall`. Faults were that seventh attempt, and the kernel's way is the backstop.
TCP for every process with a generator's code would cure it, and would take the JVM and Node off rings.

**Fix.** [The recall](../recall.md). A writer's FIN now follows its ring's bytes over TCP, so such a read gets them all. If the writer stays open, they come when the agent recalls the ring, a second or two later.

**Test.** `tests/bugs/loader/unseen_read_skips_bytes_without_backstop.sh`.
