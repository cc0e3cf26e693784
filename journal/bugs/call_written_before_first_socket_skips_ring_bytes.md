# A call that was written before the first socket read past ring bytes

**Found by.** A model, while fixing [the related faults](call_that_its_file_does_not_show_skips_ring_bytes.md).

**How it showed.** A dynamic program wrote a `syscall` into its own code before its first thread or socket. It skipped 1,000 bytes, and gave a clean end of file.

**Cause.** The library sees no call until then, and the search reads only the file.

**Fix.** The library first asks `/proc/self/pagemap` which pages of code have been written to, and compares those with their file. A difference that makes the bytes of a
call means TCP. That list is closed to a program that has changed its user, which is why we had given up. But `/proc/self/smaps` stays open, and says which
mappings have such a page. Those are compared whole. Our first try then compared every file, which a model found to take 0.4 s beside LLVM, and to mean TCP if one could not be opened.

**Cost.** A small program's first socket takes 0.02 ms longer, or 0.3 ms if it has changed its user (medians of 300). The second grows with the memory in use, to 49 ms at 2 GB.
At first any change but a breakpoint meant TCP. A model then found that this took every program with UCX off rings, since that hooks libc's `mmap` as it is loaded.
A change that only leads to a `syscall` that the file has is not found. That is [a borrowed call](borrowed_call_skips_ring_bytes.md).

**Test.** `tests/bugs/loader/call_written_before_first_socket_skips_ring_bytes.sh`. `tests/raw/test_generated_code.py` checks that a breakpoint or a hook costs no rings.
