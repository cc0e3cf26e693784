# A call outside the searched code reads past ring bytes

**Found by.** A model, while fixing [the related faults](call_that_its_file_does_not_show_skips_ring_bytes.md).

**How it showed.** A program called one of 5 MB of constants that its linker had put in the executable segment. Another wrote a `syscall` into its own code through
`/proc/self/mem`, after its first socket. Each skipped 1,000 bytes, and gave a clean end of file.

**Cause.** The search reads [at most 4 MiB of constants](call_among_constants_skips_ring_bytes.md) on each side of the code. And it looks for
[changed code](call_written_before_first_socket_skips_ring_bytes.md) only before the first thread or socket, and at each `mprotect`.

**Not fixed.** We tried two cures for the constants.

| Attempt | Result |
|---|---|
| Search them all | It works. But 24 of 203 such files are over the limit, and CUDA's alone have over 1 GB. One of 299 MB took 82 ms from memory, and all would be read from disk at each start of a fresh container |
| Take away the right to execute them | A harmless function among constants then crashes. A handler could put the right back, but not in a thread that blocks `SIGSEGV` |

So a cure exists, and we chose not to make ordinary starts pay for it. A write through `/proc/PID/mem` or `ptrace` can come from any process at any time, and the kernel tells nobody. Only
[a cure for all unseen calls](../unseen-calls.md) would cover it. We know of no fix that is left untried.

**Test.** `tests/bugs/programs/call_outside_the_searched_code_skips_ring_bytes.sh` is expected to fail.
