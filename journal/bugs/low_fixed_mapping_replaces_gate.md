# A low fixed mapping replaced a gate

**Found by.** A model, as a tester of [the fix](gate_stops_heap_at_2_gb.md) that brought it in.

**How it showed.** A static program mapped 2 MiB at 0x10000, and died in its next `read`.

**Cause.** Nothing noticed that a mapping took a gate's page.

**Fix.** Before a fixed mapping, each site whose gate lies there gets a jump straight to its stub. Its copies, and landings within that jump, are then no longer caught.

**Test.** `tests/bugs/loader/low_fixed_mapping_replaces_gate.sh`
