# A call that its file does not show read past ring bytes

**Found by.** A model, while looking for more [calls that reach the kernel unseen](../unseen-calls.md).

**How it showed.** A program made a constant, a variable or a changed page of its own code executable. Or it wrote to a file that it had mapped as code,
or set `READ_IMPLIES_EXEC`. In each of the six ways, its `syscall` there skipped 1,000 bytes and gave a clean end of file.

**Cause.** A file's pages were taken to hold what the file's sections of code show, then and for good.

**Fix.** As a file's pages become executable they are compared with the file, and searched if they are not its code. A difference means TCP. So does making
redirected pages writable, mapping a file that is no program as code, and `READ_IMPLIES_EXEC`.

**Cost.** A program that maps such a file loses its rings even if the file has no call. The case `in_file` of `tests/raw/test_generated_code.py` now expects that.

**Test.** `tests/bugs/loader/call_that_its_file_does_not_show_skips_ring_bytes.sh`
