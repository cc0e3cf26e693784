# A call among executable constants read past ring bytes

**Found by.** A model, while fixing [the related faults](call_that_its_file_does_not_show_skips_ring_bytes.md).

**How it showed.** A program called a constant that its linker had put in the executable segment. It skipped 1,000 bytes, and gave a clean end of file.

**Cause.** The search read only a file's sections of code.

**Fix.** The constants are searched too, and a call there means TCP. Our first try judged them as it does code, and 10 of 156 ordinary files then seemed to have a call.
Now the call's number must be set just before it, and what follows must be code too. Of 96,077 such pairs of bytes in 1.6 GB of 203 files' constants, 17 pass the first
test and none passes both.

**Cost.** The first search of a file that is linked in that way takes up to 2 ms longer. Saved lists have a new format number.

**Test.** `tests/bugs/loader/call_among_constants_skips_ring_bytes.sh`. [Over 4 MiB of constants](call_among_many_constants_skips_ring_bytes.md) were at first not searched.
