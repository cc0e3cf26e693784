# A distant sum in a large program goes astray

This bug is open.

**Found by.** A model, as what is left of [a fix](distant_sum_lands_in_moved_bytes.md).

**Cause.** The gate must lie in the 4 MB below the program, which decides the two highest bytes of the distance. A landing there runs them as an instruction.

**Attempt.** Gates 1.8 GB above the program had traps in every byte. They [stopped the heap](gate_stops_heap_at_2_gb.md) and
[met fixed mappings](fixed_mapping_replaces_gate.md), which are likelier, so we took them back.

We then kept a process on TCP unless each exposed site's jump had a trap wherever an instruction began. The script passed. But the static build of the differential tests lost its rings,
and so did [a program with libgomp and a large mapping](large_mapping_keeps_program_on_tcp.md). Those are ordinary programs, so we took that back too.
Bytes that give `SIGILL` would be more traps to choose from, and were not tried.

**Test.** `tests/bugs/loader/distant_sum_in_large_program_goes_astray.sh` is expected to fail.
