# A copy without its padding goes astray

This bug is open.

**Found by.** A model, as what is left of [a fix](copied_code_beside_threads_lands_in_another_stub.md).

**Cause.** The copy's short jump leads to whatever follows it, with no fault that the guest could read.

**Attempt.** Exposed sites took a long jump over their `syscall` instead. That [broke breakpoints](breakpoint_after_exposed_call_crashes.md) and
[filters](filter_on_address_kills_exposed_call.md), which are likelier, so we took it back.

We then left such a site unredirected in any file that has no libc, which keeps its process on TCP. The script passed, and so did the other tests of the loader that need no emulator.
But among about 3,400 files of a development machine, three builds of tcmalloc have one. Every server with that allocator would lose its rings, and a static glibc's `read` would keep the fault. So that is not in the product either.

**Test.** `tests/bugs/loader/copy_without_its_padding_goes_astray.sh` is expected to fail.
