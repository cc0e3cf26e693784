# A borrowed `syscall` reads past ring bytes

**Found by.** A model, while fixing a related fault.

**How it showed.** A program searched libc for a `syscall`, and jumped to it with a number of its own. It skipped 1,000 bytes, and gave a clean end of
file.

**Cause.** The redirection lies before the instruction, and calls that are not the guest's business are not redirected at all.

**Earlier attempts.** [Sums that the code shows](summed_jump_to_a_call_skips_ring_bytes.md) are found now, but no search can tell where any program jumps.
Every `syscall` of every file would have to leave its place. Some have no room for that, and debuggers, profilers and musl's cancelling need the
others where they are. [A trial of that](../unseen-calls.md) bore it out.

A `syscall` that stays anywhere in the process can be jumped to, and the guest needs some of its own. So only the kernel could stop this, and each of its ways
[has failed](../unseen-calls.md).

**Fix.** [The backstop](../backstop.md) turns the call back, and the guest makes it. Without that hook the fault remains.

**Test.** `tests/bugs/loader/borrowed_call_skips_ring_bytes.sh`, on Debian's kernel.
