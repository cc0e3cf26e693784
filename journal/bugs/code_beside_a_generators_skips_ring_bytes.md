# Code beside a generator's read past ring bytes

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A program mapped writable code before its first socket, and PCRE or libffi then mapped its own just below. The program's `syscall`
there skipped 1,000 bytes.

**Cause.** The kernel merged the two mappings, and only the first words were checked for an allocator's header.

**Fix.** The allocators' chains of blocks must cover the whole mapping.

**Test.** `tests/bugs/loader/code_beside_a_generators_skips_ring_bytes.sh`
