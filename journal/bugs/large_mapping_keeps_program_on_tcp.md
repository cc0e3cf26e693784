# A large mapping kept a program on TCP

**Found by.** A model, as a tester of [the fix](distant_sum_in_large_program_goes_astray.md) that brought it in.

**How it showed.** A program that links libgomp, and allocates 1 GB before its first socket, never got rings.

**Cause.** That memory took every place for the library's gates, and a site with no gate has no traps in its jump.

**Fix.** Such a site is redirected as it was before. [A fault](distant_sum_without_gate_goes_astray.md) stays with it.

**Test.** `tests/bugs/loader/large_mapping_keeps_program_on_tcp.py`
