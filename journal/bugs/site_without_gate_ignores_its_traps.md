# A site with no gate ignored its traps

**Found by.** A model, while it tried to fix [a like bug](distant_sum_without_gate_goes_astray.md).

**How it showed.** A program's memory left no place for an exposed site's gate. A computed jump to its `syscall` died of `SIGSEGV`, and a filter on that address killed the program.

**Cause.** The handler and the return of a `syscall` to its place both looked only at sites that have gates.

**Fix.** They look at every exposed site.

**Test.** `tests/bugs/loader/site_without_gate_ignores_its_traps.sh`
