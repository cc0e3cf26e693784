# A distant sum landed in moved bytes

**Found by.** A model, by reading the search. The script then killed the program with `SIGILL`.

**Cause.** The search follows sums only within a site's function and just after an address is named. An address that passes through memory defeats any such rule.

**Fix.** An unforeseen landing is now harmless at an exposed site. Its number is taken to be unknown, its `syscall` moves to the stub, and traps fill its room.
Its jump leads to a gate, which lies so that each byte of the distance is a privileged instruction. The guest's handler sends a thread that faults there to the moved instruction.
When the guest stands aside, the `syscall` goes back to its place if the jump has left that, since a filter may ask for the address.

A shared libc and Go's runtime are not exposed, and of a static program only the functions whose address it names. A page for each site [costs too much](early_copy_of_libcs_code_lands_in_another_stub.md) there.
Debian's busybox has 12 exposed sites, and liburing 57. Among the programs of a development machine, only CRIU and Valgrind's tools had one with no room.

**Test.** `tests/bugs/loader/distant_sum_lands_in_moved_bytes.py`
