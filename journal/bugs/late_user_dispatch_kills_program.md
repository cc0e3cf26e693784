# A program that turns on Syscall User Dispatch after its first socket is killed

This bug is open.

**Found by.** A model, as what is left of [a fix](user_dispatch_kills_program.md).

**Cause.** The guest stands aside, and makes no call of its own. But a few `syscall` instructions had no room to stay in place, and the kernel sees their calls come from a stub, outside libc's range. That of `socket` in Debian 12's glibc is one.

**What is left to try.** Such sites could get their own bytes back as the guest stands aside. Another thread may be running in one then, and [a seccomp filter on the address](filter_on_address_kills_exposed_call.md) has the same limit.

**Test.** `tests/bugs/sandboxes/late_user_dispatch_kills_program.sh` is expected to fail.
