# A copy without its padding goes astray

This bug is open.

**Found by.** A model, as what is left of [a fix](copied_code_beside_threads_lands_in_another_stub.md).

**Cause.** The copy's short jump leads to whatever follows it, with no fault that the guest could read.

**Attempt.** Exposed sites took a long jump over their `syscall` instead. That [broke breakpoints](breakpoint_after_exposed_call_crashes.md) and
[filters](filter_on_address_kills_exposed_call.md), which are likelier, so we took it back.

**Test.** `tests/bugs/loader/copy_without_its_padding_goes_astray.sh` is expected to fail.
