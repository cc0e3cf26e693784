# A distant sum in a large program goes astray

This bug is open.

**Found by.** A model, as what is left of [a fix](distant_sum_lands_in_moved_bytes.md).

**Cause.** The gate must lie in the 4 MB below the program, which decides the two highest bytes of the distance. A landing there runs them as an instruction.

**Attempt.** Gates 1.8 GB above the program had traps in every byte. They [stopped the heap](gate_stops_heap_at_2_gb.md) and
[met fixed mappings](fixed_mapping_replaces_gate.md), which are likelier, so we took them back.

**Test.** `tests/bugs/loader/distant_sum_in_large_program_goes_astray.sh` is expected to fail.
