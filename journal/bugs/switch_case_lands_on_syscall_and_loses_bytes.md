# A case of a switch went round the guest

**Found by.** A model, as an independent tester of release 0.3.0.

**How it showed.** A `read` in clang's code skipped 1,000 ring bytes, and gave a clean end of file.

**Cause.** A jump table led straight to a `syscall` that had stayed in place behind its jump. Only direct jumps counted as landings.

**Fix.** Calls, `lea` targets, jump tables, symbols and stored addresses count too (`src/front/common/landings.cpp`). See [the entry on safe
sites](../safe-sites.md).

**Test.** `tests/bugs/loader/switch_case_lands_on_syscall_and_loses_bytes.sh`
