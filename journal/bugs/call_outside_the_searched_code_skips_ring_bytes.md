# A call outside the searched code reads past ring bytes

**Found by.** A model, while fixing [the related faults](call_that_its_file_does_not_show_skips_ring_bytes.md).

**How it showed.** A program called a constant that its linker had put in the executable segment. Another wrote a `syscall` into its own code before its first
socket. Each skipped 1,000 bytes, and gave a clean end of file.

**Cause.** The search reads only a file's sections of code, as they are in the file.

**Not fixed.** We searched the constants too. Of 156 files that are linked in that way, 10 then seemed to have a call and would lose their rings, among them
the LLVM that PostgreSQL loads. An early change could be found only by reading all of a program's code at each start, which [saved lists](../start-up-cost.md) exist
to avoid. The kernel's list of changed pages is closed to a program that has changed its user, and `mprotect` is [no safe trigger](../generated-code.md).

**Test.** `tests/bugs/programs/call_outside_the_searched_code_skips_ring_bytes.sh` is expected to fail.
