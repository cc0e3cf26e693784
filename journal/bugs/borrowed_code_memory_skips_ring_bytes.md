# Borrowed memory for code skipped ring bytes

**Found by.** A model. It is [an earlier bug](call_in_a_generators_memory_skips_ring_bytes.md) on a kernel without the backstop.

**Cause.** libffi counts as a generator, but hands its executable memory to any caller.

**Fix.** A file that imports `ffi_closure_alloc` and no `ffi_prep_closure` can want that memory only for code of its own. Its process gets rings only under the backstop.
TCP for every user of libffi would have cost Python's callbacks and JNA their rings. So a program that also makes closures, or finds the function by name, can still read past a ring.

**Test.** `tests/bugs/loader/borrowed_code_memory_skips_ring_bytes.sh`
