# A breakpoint after an exposed call crashed the program

**Found by.** A model, as a tester of [the fix](distant_sum_lands_in_moved_bytes.md) that brought it in.

**Cause.** An exposed site took a long jump over the instruction after its `syscall`, in place of a short jump to padding. The breakpoint changed that jump's distance.

**Fix.** Exposed sites have the same rooms as others. The price is that a copy of such a site which leaves the padding behind cannot be mended.

**Test.** `tests/bugs/loader/breakpoint_after_exposed_call_crashes.sh`
