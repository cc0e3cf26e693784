# A distant sum in a large program goes astray

**Found by.** A model, as what is left of [a fix](distant_sum_lands_in_moved_bytes.md).

**Cause.** The gate must lie in the 4 MB below the program, which decides the two highest bytes of the distance. A landing there runs them as an instruction.

**Attempt.** Gates 1.8 GB above the program had traps in every byte. They [stopped the heap](gate_stops_heap_at_2_gb.md) and
[met fixed mappings](fixed_mapping_replaces_gate.md), which are likelier, so we took them back.

**Fix.** An exposed site is redirected only if its jump has a trap wherever an instruction began. Otherwise it stays as it is, and its process stays on TCP.

**Cost.** A static glibc program with 20 MB of code before its libc lost its rings so. One with 6 MB kept them, as did a static musl program with 20 MB, busybox and liburing. `-static-pie` avoids the limit.

**Test.** `tests/bugs/loader/distant_sum_in_large_program_goes_astray.sh`
