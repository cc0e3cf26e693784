# A distant sum goes astray where a site has no gate

This bug is open.

**Found by.** A model, while it tried to fix [a like bug](distant_sum_in_large_program_goes_astray.md).

**Cause.** With no free page for a gate, the site jumps straight to its stub. A landing in that jump runs its distance as an instruction.

**Attempt.** We kept such a process on TCP. That [took rings from ordinary programs](large_mapping_keeps_program_on_tcp.md), so we took it back. Gates at more distances were not tried.

**Test.** `tests/bugs/loader/distant_sum_without_gate_goes_astray.sh` is expected to fail.
