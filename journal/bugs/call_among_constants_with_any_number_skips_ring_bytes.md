# A call among constants was missed for the way that it got its number

**Found by.** A model, as an independent tester of release 0.4.0.

**How it showed.** A program called a constant in its executable segment, which set the call's number by `push` and `pop`. The read skipped 1,000 ring bytes, and gave a clean end of file.

**Cause.** [The search of constants](call_among_constants_skips_ring_bytes.md) told code from chance bytes only by an instruction that moves the number.

**Fix.** To run a constant, a program needs its address. So the search also decodes from each address among the constants that the file names or stores, and a `syscall` that it reaches means TCP.
In 1.7 GB of constants, 964 pairs of bytes are followed by what could be code, and none is reached in that way.

**What is left.** The call is still missed if its number is not moved plainly and also its routine's address is computed, or its routine has an instruction that compilers hardly emit.

**Cost.** A first search of a file with such a pair reads its code and relocations a second time.

**Test.** `tests/bugs/loader/call_among_constants_with_any_number_skips_ring_bytes.sh`
