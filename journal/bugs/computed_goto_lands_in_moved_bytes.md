# A computed goto went round the guest

**Found by.** A model, as an independent tester of the fixes that followed release 0.3.0.

**How it showed.** GCC's code for a table of differences between labels jumped straight to a redirected `syscall`, and the read skipped the
ring.

**Cause.** The search knew tables of addresses and of distances from the table, but not distances from a label, nor a label's address as an
immediate.

**Fix.** No site is patched in a function that has both an address within itself and an indirect jump. The unwind table gives the functions'
bounds. Reading the tables instead would have had to guess their base and width. Code with no unwind table needed [a later fix](indirect_jump_to_a_call_skips_ring_bytes.md).
A survey of 3,700 files then found one static program off rings, for a `futex` inside its `printf`. A site with that number is left without harm.

**Test.** `tests/bugs/loader/computed_goto_lands_in_moved_bytes.sh`
