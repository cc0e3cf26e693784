# A gate above a large program would stop its heap

**Found by.** A model, as a hazard of [its own fix](distant_sum_in_large_program_goes_astray.md). On 0.5.0 the script dies at its first jump instead.

**Cause.** A program at a fixed address has 4 MB below it. From about 20 MB into its code, no distance with a trap as its highest byte leads there. The only other place is 1.8 GB up, in the heap's way.

**Fix.** A `brk` that fails moves the gates in its way, and is made again. A site that finds no other place gets its own instructions back, once its process is on TCP.

**Test.** `tests/bugs/loader/gate_above_large_program_stops_heap.sh`
