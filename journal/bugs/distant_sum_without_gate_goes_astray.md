# A distant sum goes astray where a site has no gate

**Found by.** A model, while it tried to fix [a like bug](distant_sum_in_large_program_goes_astray.md).

**Cause.** With no free page for a gate, the site jumps straight to its stub. A landing in that jump runs its distance as an instruction.

**Attempt.** We kept such a process on TCP. That [took rings from ordinary programs](large_mapping_keeps_program_on_tcp.md), so we took it back.

We then built [the two attempts of the like bug](distant_sum_in_large_program_goes_astray.md). With `SIGILL` as a trap the script still failed, since no distance leads below this program.
With the longer room it passed, but failed again once its long instruction was split in two. Neither is in the product.
That work showed that such a site [ignored even the traps that it had](site_without_gate_ignores_its_traps.md), which is fixed. So only a landing inside the jump's own five bytes is left.

**Fix.** A site whose jump lies in one instruction needs no gate. Any other [gets one beside its stub, or is not patched](../safe-patches-or-a-net.md). A fixed mapping moves the gates that it would replace.

**Test.** `tests/bugs/loader/distant_sum_without_gate_goes_astray.sh`
