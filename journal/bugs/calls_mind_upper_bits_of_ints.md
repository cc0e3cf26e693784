# Some calls minded the upper half of an int

**Found by.** A model, while looking for more faults like those of [`writev`](writev_count_with_upper_bits_skips_ring.md) and [`dup3`](dup3_flags_with_upper_bits_misdirects_writes.md).

**How it showed.** We made 26 ways to read, write, wait, copy and close with bits set in the upper half of every `int`. Five gave wrong results: `readv`, `writev`, `preadv2`, `pwritev2` and `dup3`.

**Cause.** The guest compared whole registers where the kernel looks at 32 bits. We also read every use of a call's arguments in the guest and the front ends, and found three more:
the type of a `setns`, the flags of an `execveat`, and the rest of a `writev` that a seccomp filter has cut short. No script shows those three.

**Fix.** Each is cut to 32 bits where it is read. We did not cut all arguments at the entry, by a table of their widths. They lie in the frame from which the program's registers are
restored, and a system call must leave those as they were. A copy would lengthen every call.

**Cost.** None.

**Test.** `tests/bugs/sockets/calls_mind_upper_bits_of_ints.py`
