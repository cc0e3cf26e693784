# A filter on the call's address killed an exposed call

**Found by.** A model, as a tester of [the fix](distant_sum_lands_in_moved_bytes.md) that brought it in.

**How it showed.** A program whose filter allowed a call only from its own `syscall` died of `SIGSYS`.

**Cause.** The `syscall` did not go back to its place if the long jump lay over that, or if writable code was forbidden.

**Fix.** Such a site has its short jump again. The last store may go through `/proc/self/mem`.
So every `syscall` that has room to stay in place is there under a filter. That of a `vfork` child is the exception, since its code is its parent's.

**Test.** `tests/bugs/sandboxes/filter_on_address_kills_exposed_call.sh`
