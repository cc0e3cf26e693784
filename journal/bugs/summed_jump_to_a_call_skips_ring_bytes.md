# A jump to a sum passed the redirection

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** Hand-written assembly added to an address of its own, and jumped straight to a `syscall`. The read skipped 1,000 bytes.

**Cause.** Computed jumps were suspected only in a function that has an unwind table and takes the address of one of its own labels. A label that was
named by a constant was not seen at all without that table.

**Fix.** Code that names an address, adds to a register and jumps through it within eight instructions keeps that address's function unpatched, or 512
bytes to each side where there is no unwind table. Our first try took any four bytes for a constant, and a `nop` that reads as 0x401f0f took a static
program off rings. Now the bytes must belong to a move or a sum. None of the 8,751 sites in 3,726 programs and libraries changed.

**Test.** `tests/bugs/loader/summed_jump_to_a_call_skips_ring_bytes.sh`
