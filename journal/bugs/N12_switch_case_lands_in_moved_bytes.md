# A case of a switch landed in a room

**Found by.** A model had read it in the code, and another, as an independent tester of release 0.3.0, showed it.

**How it showed.** A C program died of SIGTRAP.

**Cause.** A jump table led to an instruction that had moved to a stub.

**Fix.** The same as for [the case that went round the guest](switch_case_lands_on_syscall_and_loses_bytes.md).

**Test.** `tests/bugs/loader/N12_switch_case_lands_in_moved_bytes.sh`
