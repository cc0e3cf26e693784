# A distant sum in a large program goes astray

**Found by.** A model, as what is left of [a fix](distant_sum_lands_in_moved_bytes.md).

**Cause.** The gate must lie in the 4 MB below the program, which decides the two highest bytes of the distance. A landing there runs them as an instruction.

**Attempt.** Gates 1.8 GB above the program had traps in every byte. They [stopped the heap](gate_stops_heap_at_2_gb.md) and
[met fixed mappings](fixed_mapping_replaces_gate.md), which are likelier, so we took them back.

We then kept a process on TCP unless each exposed site's jump had a trap wherever an instruction began. The script passed. But the static build of the differential tests lost its rings,
and so did [a program with libgomp and a large mapping](large_mapping_keeps_program_on_tcp.md). Those are ordinary programs, so we took that back too.

We [built two more](../alternatives/remaining-faults/README.md), and neither is in the product.

| Attempt | The script | Why it is no cure |
|---|---|---|
| Bytes that give `SIGILL` count as traps too | Passed | With 40 MB or 120 MB in place of 20, the program still crashed. The distance's highest byte follows from the site's address, and is often no trap of either kind. Every process would also need a handler for `SIGILL` |
| The room begins at an earlier instruction that holds the whole jump | Passed | With two short instructions in place of the script's long one, the program still crashed. In eight ordinary files, 53 of the 84 sites with an instruction inside their jump kept one. The static build of the differential tests kept three, so TCP for the rest would again take its rings |

By reasoning, the longer room would also hide more instructions from breakpoints in ordinary programs.

**Fix.** Those attempts each had a part of it. The site is now patched only if every instruction that begins within its jump finds a trap there, and otherwise its process stays on TCP.
That costs ordinary programs nothing, because the search picks the room with the fewest such instructions, and only their bytes need be traps. [The decision](../safe-patches-or-a-net.md) has the rest.

**Test.** `tests/bugs/loader/distant_sum_in_large_program_goes_astray.sh`, which now has the larger programs and shorter instructions that defeated those attempts.
