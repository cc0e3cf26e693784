# A uprobe just before a call is missed, or passes the redirection

**Found by.** A model had read it in the code, and another showed it.

**How it showed.** A probe lay in the middle of a function, on the instruction that sets a call's number. On Linux 7.3 it was never hit. On 6.1 the read
skipped 1,000 bytes, and gave a clean end of file.

**Cause.** The redirection's jump lies there. The kernel runs a probed instruction as it is in the file.

**Earlier attempts.** A probe can be set at any byte and at any time, and the process is not told. Every way of redirecting by patches changes some byte.
Probes on functions work, and so do static probes, whose `nop` is never moved. [Trapping the `syscall`'s own place](../unseen-calls.md) turned the
gap into a crash, and hid every blocked call from debuggers. On 7.3 the kernel leaves the jump alone, and the read gets its 1,000 bytes.

The gap needs a jump that replaces just one instruction, since the kernel then goes on at the `syscall`. So we tried to widen each such room by five bytes. In Debian's glibc 112 of
303 cannot be widened, among them calls of `write`, `readv` and `recvfrom`. In the others, a probe on the jump's new place would crash the program.

**Fix.** [The backstop](../backstop.md) turns the call back, and the guest makes it. Without that hook the fault remains.

**Test.** `tests/bugs/loader/uprobe_before_a_call_skips_ring_bytes.sh`, on Debian's kernel.
