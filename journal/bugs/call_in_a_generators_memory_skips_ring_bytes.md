# A call in a generator's memory reads past ring bytes

**Found by.** A model, while fixing a related fault.

**How it showed.** A program wrote its own `syscall` into memory from `ffi_closure_alloc`. It skipped 1,000 bytes, and gave a clean end of file.

**Cause.** That memory is writable and executable, and is excused because libffi mapped it.

**Earlier attempts.** A store makes no call. Only the kernel could stop that `syscall`, and [both of its ways](../generated-code.md) were rejected. The other
cure is TCP for every JVM, Node and Python process with a callback. [Two newer ways](../unseen-calls.md) were tried too.

Last we made such memory writable and executable by turns, on each fault, so that it could be searched before it runs. A short Java program survived, with 7,466 faults.
Node died, and so did Python when it made a callback with `SIGSEGV` blocked.

**Fix.** [The backstop](../backstop.md) turns the call back, and the guest makes it. Without that hook the fault remains.

**Test.** `tests/bugs/loader/call_in_a_generators_memory_skips_ring_bytes.sh`, on Debian's kernel.
