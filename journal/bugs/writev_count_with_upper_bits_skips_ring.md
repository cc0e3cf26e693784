# A writev or readv whose count has bits in its upper half goes round the ring

**Found by.** A model, while testing the system as an independent tester.

**How it showed.** A C program passed a struct of an array, a count and a capacity by value, and called `writev` with it. A later `send` overtook those bytes:
`AAAA` and then `BBBB` arrived as `BBBBAAAA`. A `readv` made in the same way read an end of file, with four bytes unread in the ring. Neither gave an error.

**Promise broken.** Every byte is delivered once and in order, and lost bytes never give a clean end of file.

**Cause.** The count is an `int`, so a compiler may leave anything in the upper half of its register. glibc passes that on, and the kernel ignores it.
`Buffers::use_segments` reads all 64 bits, finds over 1,024 segments, and expects the kernel to refuse the call. So the call is made unchanged and uncounted.
`preadv2`, `pwritev2` and `evicted_call.cpp` read the count in the same way.

**Fix.** Each of these cuts the count to 32 bits. The short path needed no change, since it leaves a large count to this one. The count in a `msghdr` is really 64 bits wide.
We then [looked for the same mistake elsewhere](calls_mind_upper_bits_of_ints.md).

**Cost.** None.

**Test.** `tests/bugs/sockets/writev_count_with_upper_bits_skips_ring.py`
