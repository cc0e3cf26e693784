# A copy without its padding goes astray

**Found by.** A model, as what is left of [a fix](copied_code_beside_threads_lands_in_another_stub.md).

**Cause.** The copy's short jump leads to whatever follows it, with no fault that the guest could read.

**Attempt.** Exposed sites took a long jump over their `syscall` instead. That [broke breakpoints](breakpoint_after_exposed_call_crashes.md) and
[filters](filter_on_address_kills_exposed_call.md), which are likelier, so we took it back.

We then left such a site unredirected in any file that has no libc, which keeps its process on TCP. The script passed, and so did the other tests of the loader that need no emulator.
But among about 3,400 files of a development machine, three builds of tcmalloc have one. Every server with that allocator would lose its rings, and a static glibc's `read` would keep the fault. So that is not in the product either.

Last we [built](../alternatives/remaining-faults/README.md) a long jump whose last three bytes are the `syscall` and the byte after it, unchanged. The script passed, and so did those of the breakpoint and the filter.
But that byte then decides where the gate lies. Built as a program that is not position-independent, the script still failed, since a `ret` leads below address 0.
With a comparison there, as in glibc's `read`, the gate lay 1.2 GB above the program and `sbrk` failed. By reading, a computed jump to that `syscall` would also go unseen. So it is not in the product.

**Fix.** A short jump now leads only to a place within its own routine, which a conditional branch spans. glibc's `read` has such a place, and tcmalloc keeps its rings.
A site of a program's own that only the padding behind its routine could serve is left alone, and keeps its process on TCP. [A long jump can still end in such padding](copy_that_ends_inside_a_jump_goes_astray.md).

**Test.** `tests/bugs/loader/copy_without_its_padding_goes_astray.sh`
