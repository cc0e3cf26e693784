# A gate stopped the heap at 2 GB

**Found by.** A model, as a tester of [the fix](distant_sum_lands_in_moved_bytes.md) that brought it in.

**How it showed.** `sbrk` failed after 1 to 2 GB, in a program that is not position-independent.

**Cause.** A distance whose highest byte is a trap cannot lead downwards from low code, so its gate lay 1.8 GB above.

**Fix.** Such gates lie below the program. The highest byte is then 0xff, which the next byte makes a far jump that faults.
In a program of over about 2 MB the distance's third byte may be no trap, and beyond 16 MB its fourth. A computed jump to an instruction that began just there goes astray, as it did without gates.

**Test.** `tests/bugs/loader/gate_stops_heap_at_2_gb.sh`
