# A generated `syscall` behind zeros was taken for data

**Found by.** A model, as an independent tester of the fixes that followed release 0.3.0.

**How it showed.** A stub in the middle of a fresh page read past the ring.

**Cause.** The same as [behind a table](call_behind_a_table_skips_ring_bytes.md).

**Fix.** The same.

**Test.** `tests/bugs/loader/generated_call_behind_zeros_skips_ring_bytes.sh`
