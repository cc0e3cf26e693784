# A fixed mapping replaced a gate

**Found by.** A model, as a tester of [the fix](distant_sum_lands_in_moved_bytes.md) that brought it in.

**How it showed.** A static program mapped memory at 0x60000000, and died in its next `read`. [A like bug](gate_stops_heap_at_2_gb.md) has the cause and the fix.

**Test.** `tests/bugs/loader/fixed_mapping_replaces_gate.sh`
