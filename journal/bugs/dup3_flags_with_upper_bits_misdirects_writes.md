# After a dup3 whose flags have bits in their upper half, writes reach the old connection

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** A C program passed a struct of flags and a mode by value, and called `dup3` with it to put a pipe in its socket's place. What it then wrote to the
pipe went to the old peer, with no error. A copy of a socket that is made in this way does not see the ring's bytes.

**Promise broken.** Unmodified programs see the results and error codes of plain TCP. A peer gets only the bytes that were written to its connection.

**Cause.** The flags are an `int`, and the kernel ignores the upper half of their register. `copy_descriptor` tests all 64 bits for unknown flags, and so
expects the call to change nothing. The guest's table then keeps the number's old meaning. `confinement.cpp` reads the type of a `setns` in the same way.

**Fix.** Both are cut to an `int`, as are [all such arguments](calls_mind_upper_bits_of_ints.md).

**Cost.** None.

**Test.** `tests/bugs/descriptors/dup3_flags_with_upper_bits_misdirects_writes.py`
