# A large mapping kept a program on TCP

**Found by.** A model, as a tester of [the change](distant_sum_in_large_program_goes_astray.md) that brought it in.

**How it showed.** A program that links libgomp, and allocates 1 GB before its first socket, never got rings.

**Cause.** That memory took every place for the library's gates, and a site with no gate has no traps in its jump.

**Fix.** That change was taken back.

**Test.** `tests/bugs/loader/large_mapping_keeps_program_on_tcp.py`
