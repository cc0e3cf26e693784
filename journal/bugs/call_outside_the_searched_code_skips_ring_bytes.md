# A call outside the searched code reads past ring bytes

Its other half is [a call among many constants](call_among_many_constants_skips_ring_bytes.md).

**Found by.** A model, while fixing [the related faults](call_that_its_file_does_not_show_skips_ring_bytes.md).

**How it shows.** A program wrote a `syscall` into its own code through `/proc/self/mem`, after its first socket. It skipped 1,000 bytes, and gave a clean end of file.

**Cause.** The search looks for [changed code](call_written_before_first_socket_skips_ring_bytes.md) only before the first thread or socket, and at each `mprotect`.

**Earlier attempts.** A write through `/proc/PID/mem` or `ptrace` can come from any process at any time, and the kernel tells nobody. Only
[a cure for all unseen calls](../unseen-calls.md) would cover it.

**Fix.** [The backstop](../backstop.md) turns the call back, and the guest makes it. Without that hook the fault remains.

**Test.** `tests/bugs/loader/call_outside_the_searched_code_skips_ring_bytes.sh`, on Debian's kernel. Its program is linked with `-z separate-code`.
With executable constants, the `syscall` among those would keep it on TCP and hide this bug.
